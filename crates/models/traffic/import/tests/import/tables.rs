//! A table as people save it gives the clean table's result, or a message that names the doubt.

use crate::gmns::town;

fn trips(demand: impl AsRef<[u8]>, arguments: &[&str]) -> usize {
    town().with("demand.csv", demand).import(arguments).summary.trips
}

fn refusal(name: &str, contents: impl AsRef<[u8]>) -> String {
    town().with(name, contents).refusal(&[])
}

#[test]
fn whatever_stands_around_the_rows_is_passed_over() {
    let clean = "origin,destination,trips\nA,D,1200\nA,B,30\n";
    for text in [
        clean.replace(',', ";"),
        clean.replace(',', "\t"),
        clean.replace(',', " | "),
        clean.replace('\n', "\r"),
        clean.replace('\n', "\n   \n,,\n"),
        clean.replace("0\n", "0,\n"),
        clean.replace("origin,destination,trips", "O Zone ID,DZoneId,Volume (veh/h)"),
        clean.replace("trips\n", "trips\n,,veh\n"),
        clean.replace("A,B", "origin,destination,trips\nA,B"),
        format!("sep=;\n{}", clean.replace(',', ";")),
        format!("Trips by origin, 2030; draft,,\n,,\nOrigin:,survey,\n{clean}"),
        format!("# Exported today\n```csv\n{clean}```\n"),
        format!("{clean}Total,,1230\n"),
        format!("{clean},Grand Total:,1230\n"),
    ] {
        assert_eq!(trips(&text, &[]), 1230, "{text}");
    }
    assert_eq!(trips(zstd::encode_all(clean.as_bytes(), 1).unwrap(), &[]), 1230);
    let unicode_text = format!("\u{feff}{}", clean.replace(',', "\t"));
    assert_eq!(trips(Vec::from_iter(unicode_text.encode_utf16().flat_map(u16::to_le_bytes)), &[]), 1230);
}

#[test]
fn the_other_numbers_show_what_a_mark_means() {
    for (separator, volumes, expected) in [
        (",", ["\"1,200\"", "30"], 1230),
        (",", ["1.200", "30"], 31),
        (",", ["\"1,200\"", "\"30,8\""], 32),
        (";", ["1.200", "30"], 1230),
        (";", ["1.234", "29,8"], 1264),
        (";", ["1.234", "29.8"], 31),
        (";", ["1,234", "0,766"], 2),
        (";", ["1\u{a0}200,5", "1'000.5"], 2201),
        ("\t", ["1,200", "30"], 1230),
    ] {
        let text = format!("origin;destination;trips\nA;D;{}\nA;B;{}\n", volumes[0], volumes[1]);
        assert_eq!(trips(text.replace(';', separator), &[]), expected, "{text}");
    }
}

#[test]
fn a_mark_that_nothing_explains_needs_the_option() {
    let text = "origin;destination;trips\nA;B;30\nA;D;1.234\n";
    let said = refusal("demand.csv", text);
    assert!(said.contains("demand.csv:3: trips is `1.234`") && said.contains("--decimal-mark"), "{said}");
    assert_eq!(trips(text, &["--decimal-mark", "comma"]), 1264);
    assert_eq!(trips(text, &["--decimal-mark", "point"]), 31);
}

#[test]
fn a_total_is_no_node() {
    assert_eq!(
        town()
            .edit("node.csv", "E,3000,0\n", "E,3000,0\nTotal,7000,1000\n")
            .import(&[])
            .summary
            .intersections,
        5
    );
}

#[test]
fn every_error_of_a_file_is_named_by_its_line() {
    let rows = format!("A,D,many\r\n{}A,D\r\n,D,1\r\n", "A,D,1\r\n".repeat(60));
    let said = refusal("demand.csv", format!("Trips\r\n\r\norigin,destination,trips\r\n{rows}"));
    for error in [":4: trips is `many`", ":65: this row has 2 fields", ":66: origin is empty"] {
        assert!(said.contains(error), "{said}");
    }
    let said = refusal("link.csv", "link_id,tail,head\nx,A,D\n");
    assert!(said.contains("no column from_node_id") && said.contains("no column to_node_id"), "{said}");
    assert!(
        refusal("demand.csv", format!("origin,destination,trips\n{}", "A,D,x\n".repeat(100)))
            .ends_with("and 60 more")
    );
}

#[test]
fn an_id_that_cannot_be_decoded_is_refused() {
    assert!(refusal("node.csv", b"node_id\nA\nStra\xdfe\n").contains("UTF-8"));
}

#[test]
fn spaces_may_separate_and_a_matrix_may_lack_its_corner() {
    let run = |demand: &str| {
        let files = town().with("node.csv", "node_id,zone_id\nA,1\nB,2\nC,\nD,3\n");
        files.with("demand.csv", demand).import(&[]).run("")
    };
    let expected = run("o,d,trips\n1,2,1\n1,3,3\n2,3,2\n");
    for demand in [
        "1,2,3\n1,0,1,3\n2,0,0,2\n3,0,0,0\n",
        "Trips\n1;2;3\n\n2;0;0;2\n1;0;1;3\n3;;;\n",
        "\"1\" \"2\" \"3\"\n\"1\" 0 1 3\n\"2\" 0 0 2\n\"3\" 0 0 0\n",
        "     1  2  3\n1    0  1  3\n2    0  0  2\n3    0  0  0\n",
        "zone 1 2 3\n1 0 1 3\n2 0 0 2\n",
        "I J TRIPS\n1 2 1\n1 3 3\n2 3 2\n",
        "Trips by origin and destination, 2030\n  o   d  trips \r\n\n  1   2    1.0\n# The rest\n  1   3    3.0 \n  2   3    2.0\nTotal 6\n",
    ] {
        assert_eq!(run(demand), expected, "{demand}");
    }
}

#[test]
fn a_gap_that_could_be_in_any_column_is_refused() {
    for (demand, says) in [
        ("o d car truck\nA D 1 2\nA B   2\n", ":3: this row has 3 fields"),
        ("o d trips\nA B 30\nA D 1 200\n", ":3: this row has 4 fields"),
        ("A,B,D\nA,0,1,3\nB,0,2\nD,0,0,0\n", ":3: this row has 3 fields"),
        ("A,B,D\nA,0,1,5\nC,0,2,5\n", "no heading"),
    ] {
        let said = refusal("demand.csv", demand);
        assert!(said.contains(says), "{said}");
    }
}

#[test]
fn a_unit_in_any_heading_is_obeyed() {
    let by_day = |heading| format!("link_id,time_day,{heading}\nbridge,11111111_0000_2400,");
    let links = |heading| format!("from_node_id,to_node_id,length,free_speed,lanes,{heading}\nA,D,2,36,1,");
    let turns = |heading| format!("node_id,ib_link_id,ob_link_id,{heading}\nB,west,bridge,");
    let segments = |heading| format!("link_id,start_lr,end_lr,{heading}\nbridge,0,500,");
    let demand = |heading| format!("origin,destination,{heading}\nA,D,");
    for (name, plain, stated) in [
        ("link_tod.csv", by_day("toll") + "0.5", by_day("Toll (cents)") + "50"),
        ("link_tod.csv", by_day("free_speed") + "27", by_day("Free Speed (m/s)") + "7.5"),
        ("segment.csv", segments("free_speed") + "27", segments("Free Speed [m/s]") + "7.5"),
        ("link.csv", links("capacity") + "1200", links("Capacity (veh/15 min)") + "300"),
        ("movement.csv", turns("penalty") + "30", turns("Penalty (min)") + "0.5"),
        ("demand.csv", demand("trips") + "500", demand("Trips ('000s)") + "0.5"),
        ("demand.csv", demand("trips") + "500", demand("Trips (in thousands)") + "0.5"),
    ] {
        let arrivals = |text: &String| {
            let files = town().with("demand.csv", "o,d,trips\nA,D,500").with(name, text);
            Vec::from_iter(files.import(&[]).run("").into_iter().map(|trip| trip.arrive))
        };
        assert!(arrivals(&stated) == arrivals(&plain), "{stated}");
    }
    assert!(refusal("link_tod.csv", by_day("Toll ($/mi)") + "0.5").contains("a price by distance"));
}

#[test]
fn an_hourly_flow_over_another_period_needs_a_scale() {
    let flows = "origin,destination,Flow (veh/h)\nA,D,100";
    let refusal = town().with("demand.csv", flows).refusal(&["--period", "07:00-09:00"]);
    assert!(refusal.contains("--demand-scale 2"), "{refusal}");
    assert_eq!(trips(flows, &["--period", "07:00-09:00", "--demand-scale", "2"]), 200);
}

#[test]
fn a_period_may_say_pm_only_once() {
    for (period, hours) in [("5:00 - 6:00 PM", [17, 17]), ("11-1 pm", [11, 12]), ("7-9 AM", [7, 8])] {
        let files = town().with("demand.csv", format!("origin,destination,period,trips\nA,D,{period},20"));
        let mut departures = Vec::from_iter(files.import(&[]).run("").iter().map(|it| it.depart / 3_600_000));
        departures.sort_unstable();
        assert_eq!([departures[0], departures[19]], hours, "{period}");
    }
}

#[test]
fn a_pivot_table_is_a_matrix() {
    let pivot = "Sum of trips,Column Labels,,\nRow Labels,B,D,Grand Total\nA,30,90,120\nB,,5,5\nGrand Total,30,95,125";
    assert_eq!(trips(pivot, &[]), 125);
}

#[test]
fn rows_above_a_wider_heading_are_no_title() {
    let said = refusal(
        "demand.csv",
        "origin,destination,trips\nA,D,600\norigin,destination,trips,note\nA,B,100,new\n",
    );
    assert!(said.contains("another with more columns on line 3"), "{said}");
    assert_eq!(trips("origin,by zone\nyear,2031\norigin,destination,trips\nA,B,100\n", &[]), 100);
}
