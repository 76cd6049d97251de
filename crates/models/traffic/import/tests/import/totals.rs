//! Totals and wrapped headings, as spreadsheets have them.

use crate::gmns::town;

#[test]
fn a_total_that_agrees_is_passed_over() {
    for demand in [
        "o,d,trips\nA,D,90\nA,B,10\nB,D,30\nTotal,,130\n",
        "o,d,trips\nTotal,,130\nA,D,90\nA,B,10\nB,D,30\n",
        "o,d,trips\nA,D,90\nA,B,10\nB,D,30\nTotal,,131\n",
        "o,d,trips\nA,D,90\nA,B,10\nB,D,30\nTotal,,=SUM(C2:C4)\n",
        "o,d,trips\nA,D,90\nA,B,10\nSubtotal,,100\nB,D,30\nSubtotal,,30\nGrand total,,130\n",
        "o,d,trips\nA,D,90\nA,B,10\nB,D,30\nTotal,D,120\nTotal,B,10\nTotal,Total,130\n",
        "o,d,trips,km\nA,D,90,3\nA,B,10,1\nB,D,30,2\nTotal,,130,2.6\n",
        ",B,D,Total\nA,10,90,100\nB,,30,30\nTotal,10,120,130\n",
    ] {
        assert_eq!(town().with("demand.csv", demand).import(&[]).summary.trips, 130, "{demand}");
    }
}

#[test]
fn a_total_that_disagrees_is_refused() {
    for (demand, says) in [
        (
            "o,d,trips\nA,D,90\nA,B,10\nTotal,,130\n",
            "demand.csv:4: the total of `trips` is 130, but its rows add up to 100",
        ),
        (
            "o,d,trips\nTotal,,130\nA,D,90\nA,B,10\n",
            "demand.csv:2: the total of `trips` is 130, but its rows add up to 100",
        ),
        ("o,d,car,truck\nA,D,90,5\nA,B,10,5\nTotal,,100,25\n", "`truck` is 25, but its rows add up to 10"),
        ("o,d,trips\nA,D,90\nA,B,10\nTotal,D,120\n", "add up to 90"),
        (",B,D\nA,10,90\nTotal,10,120\n", "`D` is 120"),
        (",B,D,Total\nA,10,90,130\n", "the total of this row is 130, but it adds up to 100"),
    ] {
        let said = town().with("demand.csv", demand).refusal(&[]);
        assert!(said.contains(says), "{said}");
    }
}

#[test]
fn a_line_break_in_a_heading_is_a_space() {
    for demand in [
        "\"Origin\nzone\",\"Destination\nzone\",\"Car\ntrips\",\"Truck\ntrips\"\nA,D,9,4\n",
        "Trips in 2030\r\no;d;\"Trips\r\n(veh)\"\r\nA;D;9\r\no;d;\"Trips\r\n(veh)\"\r\nA;B;4\r\n",
        "For the 12\" map\no,d,trips,\"Any\nremark\"\nA,D,13,\"two\nlines\"\n",
    ] {
        assert_eq!(town().with("demand.csv", demand).import(&[]).summary.trips, 13, "{demand}");
    }
    let unknown = town().with("demand.csv", "o,d,Car,\"Gelenk\nbahn\"\nA,D,9,4\n");
    let said = unknown.refusal(&[]);
    assert_eq!(unknown.with("demand.toml", said.split_once("\n\n").unwrap().1).import(&[]).summary.trips, 13);
    let wrong = town().with("demand.csv", "o,d,\"Car\ntrips\"\nA,D,9\nA,B,many\n").refusal(&[]);
    assert!(wrong.contains("demand.csv:4:"), "{wrong}");
}
