//! Small networks whose right answers are plain, and the tables of their studies.

use std::fs;

use arrow_array::RecordBatch;
use serde_json::Value;

use crate::rig::Rig;

/// From 1 to 4 by `in`, then `main` or a detour that is 72 s longer, then `out`. The trips leave from 07:00 to 08:00.
pub fn fork(main_m: u32, trips: u32) -> Rig {
    let (rig, half) = (Rig::new(), main_m / 2 + 600);
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/config.csv", "long_length,speed\nmeter,kph\n");
    rig.write(
        "files/node.csv",
        &format!(
            "node_id,x_coord,y_coord\n1,0,0\n2,2000,0\n3,{},0\n4,{},0\n5,{},1500\n",
            2000 + main_m,
            3000 + main_m,
            1400 + half
        ),
    );
    let links =
        format!("in,1,2,2000,1\nmain,2,3,{main_m},1\nd1,2,5,{half},2\nd2,5,3,{half},2\nout,3,4,1000,2\n");
    let heading = "link_id,from_node_id,to_node_id,length,lanes,free_speed,capacity";
    rig.write("files/link.csv", &format!("{heading}\n{}", links.replace('\n', ",60,1800\n")));
    rig.write("files/demand.csv", &format!("o_node_id,d_node_id,volume\n1,4,{trips}\n"));
    rig
}

/// A MATSim network of links of 500 m and 50 s, each named `FROM-TO`, and a person for each pair of links.
pub fn matsim(nodes: &[(String, [i32; 2])], links: &[[String; 2]], trips: &[[&str; 2]]) -> Rig {
    let rig = Rig::new();
    let nodes =
        String::from_iter(nodes.iter().map(|(id, [x, y])| format!("<node id='{id}' x='{x}' y='{y}'/>\n")));
    let links = String::from_iter(links.iter().map(|[from, to]| {
        format!(
            "<link id='{from}-{to}' from='{from}' to='{to}' length='500' freespeed='10' capacity='1800'/>\n"
        )
    }));
    let persons = String::from_iter(trips.iter().zip(0..).map(|([first, last], id)| {
        let plan = format!(
            "<activity link='{first}' end_time='{}'/><leg mode='car'/><activity link='{last}'/>",
            25_200 + 10 * id
        );
        format!("<person id='{id}'><plan>{plan}</plan></person>\n")
    }));
    fs::create_dir(rig.path("files")).unwrap();
    rig.write(
        "files/network.xml",
        &format!("<network><nodes>{nodes}</nodes><links>{links}</links></network>"),
    );
    rig.write("files/plans.xml", &format!("<population>{persons}</population>"));
    rig.ok("import matsim files --out roads");
    rig
}

impl Rig {
    pub fn import(&self, options: &str) {
        let period = if options.contains("--period") { "" } else { "--period 07:00-08:00" };
        self.ok(&format!("import gmns files {period} {options} --out roads"));
    }

    /// Makes a study of what was imported, and gives its record.
    pub fn assign(&self, options: &str, out: &str) -> Value {
        self.ok(&format!("assign roads/scenario.toml {options} --sequential --out {out}"));
        self.json(&format!("{out}/study.json"))
    }

    /// Compares `study` with a project, and gives the vehicle-hours saved.
    pub fn saving(&self, project: &str, iterations: u32) -> f64 {
        self.write("project.toml", project);
        self.ok(&format!("compare study --project project.toml --seeds 2 --iterations {iterations} --sequential --out project"));
        self.json("project/comparison.json")["vehicle_hours_saved"]["mean"].as_f64().unwrap()
    }

    pub fn batches(&self, file: &str) -> impl Iterator<Item = RecordBatch> + use<> {
        tidewarp_rows::read_batches(fs::read(self.path(file)).unwrap().into()).unwrap().map(Result::unwrap)
    }

    /// The data of a folder's report.
    pub fn page(&self, out: &str) -> Value {
        let html = fs::read_to_string(self.path(out).join("report.html")).unwrap();
        let data = html.split_once("id=\"data\"").unwrap().1.split_once('>').unwrap().1;
        serde_json::from_str(data.split_once("</script>").unwrap().0).unwrap()
    }
}

pub fn hours(study: &Value) -> f64 {
    study["vehicle_hours"].as_f64().unwrap()
}
