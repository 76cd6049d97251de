//! Counts are set against the links and the times that their file means.

use crate::rig::Rig;

/// A study in which 900 trips drive east on `main`, from node 1 to node 2, and 100 drive west.
pub fn study() -> Rig {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n");
    rig.write("files/link.csv", "link_id,from_node_id,to_node_id,directed,length\nmain,1,2,false,1000\n");
    rig.write("files/demand.csv", "origin,destination,trips\n1,2,900\n2,1,100\n");
    rig.import("--period 07:00-07:50");
    rig.assign("", "study");
    rig
}

#[test]
fn a_count_is_set_against_its_own_direction() {
    let rig = study();
    for (counts, expected) in [
        ("link_id,count\nmain,1\n", &[1000.0][..]),
        ("link_id,from_node_id,to_node_id,count\nmain,1,2,1\nmain,2,1,1\n", &[900.0, 100.0]),
        ("link_id,approach,lane,count\nmain,EB,1,1\nmain,EB,2,1\nmain,WB,1,1\n", &[900.0, 100.0]),
        ("A,B,dir,count\n1,2,A to B,1\n1,2,reverse,1\n1,2,Both directions,9\n", &[900.0, 100.0, 1000.0]),
        (
            "screenline,link_id,direction,count\nriver,main,EB,\nriver,main,WB,\nriver,,WB,1\nriver,,,1\n",
            &[100.0, 1000.0],
        ),
        ("screenline,link_id,direction,count\nriver,main,,\nriver,,Eastbound,1\n", &[900.0]),
        ("screenline,A,B,direction,count\nring,1,2,in,\nring,2,1,out,\nring,,,out,1\n", &[100.0]),
        ("link_id,Lane No,count\nmain,1,1\nmain,2,1\n", &[1000.0]),
        ("link_id,date,weather,count\nmain,2030-05-01,dry,1\nmain,2030-05-02,wet,1\n", &[1000.0, 1000.0]),
        (
            "link_id,lane,period,count\nmain,1,7-8,1\nmain,2,7-8,1\nmain,1,0700_0715,1\nmain,2,0700_0715,n/a\nmain,1,0715_0730,1\n",
            &[1000.0],
        ),
        ("A,B,Volume\n2,1,1\n", &[100.0]),
        ("A,B,dir,count\n1,2,AB,1\n1,2,BA,1\n1,2,Two-way,9\n", &[900.0, 100.0, 1000.0]),
        ("link_id,direction,count\nmain,WB,1\nmain,Eastbound,1\nmain,both,9\n", &[100.0, 900.0, 1000.0]),
        (
            "Counts, May\n\nLink ID;From;To;Count\nmain;7:00 AM;8:00 AM;990\nmain;7am;8am;NA\n;;;\nTotal;;;990\n",
            &[1000.0],
        ),
        ("link_id\tperiod\tcount\nmain\t0700_0800\t990\n", &[1000.0]),
    ] {
        rig.write("study/counts.csv", counts);
        rig.ok("report study");
        let page = rig.page("study");
        let modelled =
            page["counts"]["counts"].as_array().unwrap().iter().map(|it| it["modelled"].as_f64().unwrap());
        assert_eq!(Vec::from_iter(modelled), expected, "{counts}");
    }
}

#[test]
fn lanes_are_added_up_and_a_rate_is_for_its_period() {
    let rig = study();
    rig.write(
        "study/counts.csv",
        "link_id,lane,from,to,flow (veh/h)\nmain,1,07:00,07:15,400\nmain,2,07:00,07:15,800\n",
    );
    rig.ok("report study");
    assert_eq!(rig.page("study")["counts"]["counts"][0]["counted"], 300.0);
    rig.write("study/counts.csv", "link_id,volume,observed\nmain,1000,980\n");
    rig.ok("report study");
    assert_eq!(rig.page("study")["counts"]["counts"][0]["counted"], 980.0);
}

#[test]
fn a_remark_or_a_further_column_changes_no_count() {
    let rig = study();
    for counts in [
        "link_id,from,to,Count (average day)\nmain,07:00,08:00,980\n",
        "link_id,from,to,count (5 day avg)\nmain,07:00,08:00,980\n",
        "A,B,dir,dow,count\n1,2,NB,Tue,980\n1,2,Northbound,Wed,980\n",
        "link_id,Count(s)\nmain,980\n",
        "link_id,count,truck_pct\nmain,980,8\n",
        "link_id,volume,observed\nmain,980,1\n",
        "link_id,volume,observed\nmain,980,yes\n",
        "link_id,volume,count\nmain,980,980\n",
        "link_id,count,vehicles\nmain,980,all\n",
        "\"Link\nID\",\"Count\n(veh)\"\nmain,980\nTotal,980\n",
    ] {
        rig.write("study/counts.csv", counts);
        rig.ok("report study");
        assert_eq!(rig.page("study")["counts"]["counts"][0]["counted"], 980.0, "{counts}");
    }
}

#[test]
fn all_the_counts_that_cannot_be_placed_are_named_at_once() {
    let rig = study();
    rig.write(
        "study/counts.csv",
        "link_id,to_node_id,direction,class,count\nside,,,,1\nmain,3,,,1\nmain,,NB,,1\nmain,2,WB,,1\nmain,,,truck,1\n",
    );
    rig.start("report study")
        .exits_with(2)
        .says("counts.csv:2: no link has the id")
        .says("counts.csv:3: no link `main` runs from ? to 3")
        .says("counts.csv:4: cannot tell which way")
        .says("counts.csv:5: the direction `wb` is against")
        .says("counts.csv:6: class is `truck`");
}

#[test]
fn a_count_of_some_unknown_part_is_not_set_against_the_whole() {
    let rig = study();
    for (counts, says) in [
        ("A,B,stunde,count\n1,2,7,1\n2,1,7,1\n", "`stunde` seems to say when"),
        ("link_id,period,turn,count\nmain,7-8,left,1\nmain,7-8,right,1\n", "`turn` tells apart"),
        ("link_id,period,spur,count\nmain,7-8,1,1\nmain,7-8,2,1\n", "`spur` tells apart"),
        ("A,B,direction,count\n1,2,hin,1\n1,2,her,1\n", "cannot tell which way"),
        ("screenline,link_id,direction,count\nring,main,,\nring,,inbound,1\n", "in this direction"),
        ("link_id,count (veh/15 min)\nmain,1\n", "nothing says when"),
        ("link_id,period,count (daily average)\nmain,7-8,1\n", "only a part of one"),
        ("link_id,volume,observed\nmain,980,2024\n", "or the year"),
        ("link_id,volume,count\nmain,980,3\n", "whether `count` or `volume` holds the counts"),
        ("link_id,flow,volume\nmain,980,3\n", "whether `volume` or `flow` holds the counts"),
        ("link_id,count\nmain,980\nTotal,1400\n", "but its rows add up to 980"),
    ] {
        rig.write("study/counts.csv", counts);
        rig.refuses("report study", says);
    }
}

#[test]
fn a_calibration_heeds_a_weight_of_zero_and_counts_car_pools_as_cars() {
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n");
    rig.write("files/link.csv", "link_id,from_node_id,to_node_id,directed,length\nmain,1,2,false,1000\n");
    rig.write(
        "files/demand.csv",
        "origin,destination,car,hov2,truck,lgv\n1,2,500,100,50,80\n2,1,100,0,0,0\n",
    );
    rig.import("--period 07:00-08:00");
    rig.assign("", "study");
    rig.write("counts.csv", "A,B,class,weight,weather,count\n1,2,car,1,dry,600\n2,1,car,0,wet,50\n");
    rig.start("calibrate study --counts counts.csv --out fitted")
        .exits_with(0)
        .says("not used: columns of counts.csv: `weather`");
    let counts = &rig.json("fitted/calibration.json")["counts"];
    assert!((counts[0]["before"].as_f64().unwrap() - 600.0).abs() < 1.0, "{counts}");
    assert!(counts[0]["held_out"] == false && counts[1]["held_out"] == true, "{counts}");
    for (pools, cars, out) in [
        ("2,1,hov2,0", 600.0, "elsewhere"),
        ("1,2,hov2,100", 500.0, "beside"),
        ("1,2,hov2,n/a", 500.0, "missing"),
    ] {
        rig.write("counts.csv", &format!("A,B,class,count\n1,2,car,{cars}\n{pools}\n"));
        rig.start(&format!("calibrate study --counts counts.csv --out {out}")).exits_with(0);
        let counts = &rig.json(&format!("{out}/calibration.json"))["counts"];
        assert!((counts[0]["before"].as_f64().unwrap() - cars).abs() < 1.0, "{counts}");
    }
}

#[test]
fn a_count_is_the_sum_of_one_stations_lanes_on_one_day() {
    let rig = study();
    let write = |headings: &str, rows: &str| {
        let rows = String::from_iter(rows.split(' ').map(|row| format!("main,7-8,{row}\n")));
        rig.write("study/counts.csv", &format!("link_id,period,{headings},count\n{rows}"));
    };
    for (headings, rows, expected) in [
        ("station_lane", "17-1,400 17-2,600", &[1000.0][..]),
        ("Counter channel", "1,400 2,600", &[1000.0]),
        ("station,lane_id", "A,A1,400 B,B1,300 A,A2,600 B,B2,680", &[1000.0, 980.0]),
        ("station,lane", "A,1,400 B,2,680 B,1,300 A,2,600", &[1000.0, 980.0]),
        ("day,lane", "Mon,1,7 Tue,2,9 Wed,1,400 Wed,2,600", &[1000.0]),
        ("station,lane", "101,GP1,400 101,GP2,400 102,HOV1,200", &[1000.0]),
        ("station,lane", "A,EB1,400 A,EB2,500 B,WB1,60 B,WB2,40", &[1000.0]),
        ("channel", "A,600 B,400 Combined,1000", &[1000.0, 1000.0]),
        ("lane", "all_purpose_1,400 all_purpose_2,400 hov,200 Grand_total,1000", &[1000.0, 1000.0]),
        ("lane", "1,400 2,600 All_Vehicles,1000", &[1000.0, 1000.0]),
        ("lane", "L,200 T,500 T+R,300", &[1000.0]),
        ("lane", "HOV,200 All_other_lanes,800", &[1000.0]),
        ("lane", "HOV,200 All_GP_lanes,800", &[1000.0]),
        ("lane", "EB_1,400 EB_2,600 EB_Total,1000", &[1000.0, 1000.0]),
        ("lane", "1,400 2,600 All-lanes,1000", &[1000.0, 1000.0]),
        ("lane", "EB_Total,900 WB_Total,100", &[1000.0]),
        ("day,lane", "Mon,1,400 Mon,2,600 Tue,All_lanes,900", &[1000.0, 900.0]),
        ("station_milepost", "1.5,1000 1.9,980", &[1000.0, 980.0]),
        ("source,lane", "loop,1,400 loop,2,500 imputed,3,100", &[1000.0]),
        ("counter,lane", "A,1,400 B,2,600", &[1000.0]),
        ("station,lane", "A,1,400 ,2,500 ,3,100", &[1000.0]),
        ("Site No,lane_count", "A,2,1000 A,2,980", &[1000.0, 980.0]),
        ("Site No", "A,1000 B,980", &[1000.0, 980.0]),
        ("lane", "0,1000 1,400 2,600", &[1000.0, 1000.0]),
        ("lane", "0,300 1,400 2,300", &[1000.0]),
        ("lane", "1,400 2,600 Subtotal,1000", &[1000.0, 1000.0]),
        ("lane", "1,400 2,600 Roadway,1000", &[1000.0, 1000.0]),
        ("lane", "1,400 2,600 Total_2_lanes,1000", &[1000.0, 1000.0]),
        ("lane", "1,400 2,600 All_motor_traffic,1000", &[1000.0, 1000.0]),
        ("lane", "Eastbound_1,400 Eastbound_2,600 EB_total,1000", &[1000.0, 1000.0]),
        ("lane", "EB_1,400 EB_2,500 EB_Total,900 WB_1,100", &[1000.0]),
        ("lane", "GP1,400 GP2,400 All_GP_lanes,800 HOV,200", &[1000.0]),
        ("lane", "EB_Total,500 WB_1,200 WB_2,305", &[1005.0]),
        ("lane", "1,200 2,305 3-4_combined,500", &[1005.0]),
        ("lane", "Total_EB,900 Total_WB,100", &[1000.0]),
        ("channel", "A,400 B,600 A+B,1000", &[1000.0, 1000.0]),
        ("lane", "Lane1,400 Lane2,500 Lane1+2,900 Lane3,100", &[1000.0]),
    ] {
        write(headings, rows);
        rig.ok("report study");
        let page = rig.page("study");
        let counted =
            page["counts"]["counts"].as_array().unwrap().iter().map(|it| it["counted"].as_f64().unwrap());
        assert_eq!(Vec::from_iter(counted), expected, "{headings}: {rows}");
    }
    for rows in [
        "HOV,200 All_mixed_lanes,800",
        "EB_Total,500 WB_1,200 WB_2,300",
        "EB_Total,500 WB1,200 WB2,300",
        "East_Total,500 West_1,200 West_2,300",
        "1,200 2,300 3-4_combined,500",
        "1,400 2,600 Querschnitt,1000",
        "1,400 2,500 All_vehicles,1000",
    ] {
        write("lane", rows);
        rig.refuses("report study", "CHECK THIS");
    }
    for (headings, rows, says) in [
        ("station_lane", "A1,1 A2,1 B1,1 B2,1", "lanes of one station"),
        ("station,lane", "A,1,1 A,2,1 B,3,1 B,4,1", "lie beside"),
        ("station,lane", "A,in1,1 A,in2,1 B,out1,1", "lie beside"),
        ("channel", "A,10 B,10 A+B,30", "is not their sum"),
        ("date,lane", "2030-05-01,GP1,1 2030-05-01,GP2,1 2030-05-02,HOV1,1", "lie beside"),
        ("station_turn", "left,1 right,1", "`station_turn` tells apart"),
    ] {
        write(headings, rows);
        rig.refuses("report study", says);
    }
}
