//! What a user states about a table, and what is asked where nobody has.

use std::sync::Arc;

use arrow_array::{ArrayRef, Float64Array, RecordBatch, StringArray, TimestampNanosecondArray};
use parquet::arrow::ArrowWriter;

use crate::gmns::town;
use crate::rig::{Files, at};

fn with(demand: &str) -> Files {
    town().with("demand.csv", demand)
}

fn stated(demand: &str, statement: &str) -> Files {
    with(demand).with("demand.toml", format!("[[table]]\nfile = 'demand.csv'\n{statement}\n"))
}

#[test]
fn a_name_that_would_change_the_trips_is_asked_about_with_its_total() {
    for (demand, line, trips) in [
        ("o,d,Car,Gelenkbus\nA,D,9,4\nA,B,1,3\n", r#""Gelenkbus" = { class = "gelenkbus" }  # 7 in all"#, 17),
        ("o,d,SOV,SOV_TOLL\nA,D,9,4\n", r#""SOV_TOLL" = { class = "sov_toll" }  # 4 in all"#, 13),
        ("o,d,trips,vehicle_trips\nA,D,15,10\n", r#""trips" = "ignored"  # 15 in all"#, 10),
        ("o,d,value,truck\nA,D,1500,10\n", r#""value" = "ignored""#, 10),
        ("o,d,Passenger,Freight\nA,D,9,4\n", r#""Passenger" = { class = "car" }"#, 13),
        ("o,d,Car,Truck (tons)\nA,D,9,4\n", r#""Truck (tons)" = { class = "truck" }"#, 13),
        ("o,d,car,truck,car_drivers\nA,D,9,4,7\n", r#""car_drivers" = "ignored""#, 13),
        (",,2025,2045\no,d,Car,Car\nA,D,9,14\n", r#""Car 2045" = "ignored""#, 9),
        ("o,d,car,truck\n,,persons,vehicles\nA,D,9,4\n", "persons_per_vehicle = 1 }", 13),
        ("o,d,class,trips\nA,D,Car,9\nA,D,Car (persons),14\nA,D,HGV %,4\n", r#""HGV %" = "ignored""#, 9),
        ("o,d,day_type,trips\nA,D,Friday,9\nA,D,Sunday,4\n", r#""Sunday" = "ignored""#, 9),
        ("o,d,segment,trips\nA,D,Work,9\nA,D,Other,4\nA,D,Gesamt,13\n", r#""Gesamt" = "ignored""#, 13),
        ("o,d,Car,Walk,Total\nA,D,9,4,13\nA,B,,,5\n", "the trips that only `Total` has", 14),
        ("o,d,class,trips\nA,D,Car,9\nA,D,Car occupancy,1.2\n", r#""Car occupancy" = "ignored""#, 9),
        ("o,d,Kfz,Fahrrad,Total\nA,D,9,4,13\n", "whether `Fahrrad` counts trips", 13),
        ("o,d,Cars,Buses\nA,D,9,4\n", r#""Buses" = { class = "buses" }"#, 13),
        ("o,d,Car,Truck (M/H)\nA,D,9,4\n", r#""Truck (M/H)" = { class = "truck" }"#, 13),
        ("o,d,Car (base),Car (future)\nA,D,9,4\n", r#""Car (future)" = { class = "car" }"#, 13),
        ("o,d,HOV2 (persons),SOV\nA,D,8,4\n", "persons_per_vehicle = 2 }", 8),
        ("o,d,Car (PCU),HGV (PCU)\nA,D,9,8\n", r#"{ class = "hgv", persons_per_vehicle = 2 }"#, 13),
        ("o,d,Trips (veh),Trips (PCU)\nA,D,13,17\n", r#""Trips (PCU)" = "ignored""#, 13),
        ("o,d,class,Trips (pcu)\nA,D,car,9\nA,D,hgv,8\n", "counts passenger car units", 13),
        ("o,d,hour,Leicht,Schwer\nA,D,7,9,4\n", r#""Leicht" = { class = "leicht" }"#, 13),
        (
            "o,d,class,trips\nA,D,car,9\nA,D,Transit van,4\n",
            r#""Transit van" = { class = "transit van" }"#,
            13,
        ),
        ("o,d,year,trips\nA,D,2020,3\nA,D,2045,4\n", r#""2045" = "ignored"  # 4 in all"#, 3),
        ("o,d,purpose,trips\nA,D,work,5\nA,D,shop,2\nA,D,Total,7\n", r#""Total" = "ignored""#, 7),
        ("o,d,how,trips\nA,D,car,3\nA,D,transit,5\n", r#""how" = "mode""#, 3),
        ("o,d,zeit,trips\nA,D,07:00,3\nA,D,16:00,3\n", r#""zeit" = "depart""#, 6),
        ("o,d,07:00-09:00,16:00-18:00,00:00-24:00\nA,D,10,12,70\n", r#""00:00-24:00" = "ignored""#, 22),
    ] {
        let said = with(demand).refusal(&[]);
        assert!(said.contains(line), "{said}");
        let draft = said.split_once("\n\n").unwrap().1;
        assert_eq!(with(demand).with("demand.toml", draft).import(&[]).summary.trips, trips, "{draft}");
    }
}

#[test]
fn known_names_need_no_statement() {
    for (demand, options) in [
        ("o,d,Cars and taxis,HGV\nA,D,9,4\n", &[][..]),
        ("o,d,Leicht,Schwer,Entfernung\nA,D,9,4,3\n", &["--modes", "leicht,schwer"]),
        ("o,d,mode,trips\nA,D,car,13\nA,D,National Rail,4\nA,D,Cargo bike,4\nA,D,Transit (BART),4\n", &[]),
        ("o,d,Car driver,Bus passenger,time_bus\nA,D,13,4,7\n", &[]),
        ("o,d,Trucks (under 7.5t),Trucks (over 7.5t)\nA,D,9,4\n", &[]),
        ("o,d,Car,HGV (PCE 2.0)\nA,D,9,4\n", &[]),
        ("o,d,LT_TRK,MD_TRK\nA,D,9,4\n", &[]),
        ("o,d,Light,Heavy,Total,PCU,Rank,__index_level_0__\nA,D,9,4,13,17,1,5\n", &[]),
        ("o,d,auto_vehicles,auto_occupants\nA,D,13,17\n", &[]),
        (",B,D,All\nA,9,4,13\nAll,9,4,13\n", &[]),
        ("o,d,HBW,HBO,Total\nA,D,9,4,13\n", &[]),
        ("o,d,Car (cash),Car (E-Z Pass)\nA,D,9,4\n", &[]),
        ("o,d,Truck (M) trips,Truck (H) trips\nA,D,9,4\n", &[]),
        ("o,d,Trips (car),Trips (truck),Trips (walk)\nA,D,9,4,7\n", &[]),
        ("o,d,Cars 07:00-08:00,Cars 08:00-09:00\nA,D,9,4\n", &[]),
        ("o,d,trips,Entfernung,vehicle\nA,D,13,4,red\n", &[]),
        ("o,d,car,truck,Bemerkung\nA,D,9,4,geschaetzt\n", &[]),
        ("o,d,class,trips\nA,D,Car commute,9\nA,D,Car training,4\n", &[]),
        ("o,d,mode,trips\nA,D,Car w/ passenger,7\nA,D,Truck pass-through,4\nA,D,Car without toll,2\n", &[]),
    ] {
        assert_eq!(with(demand).import(options).summary.trips, 13, "{demand}");
    }
}

#[test]
fn a_corner_or_a_title_that_puts_the_figures_in_doubt_is_asked_about() {
    for corner in ["Destination \\ Origin", "To/From", "Destinations/Origins", "d_zone_id"] {
        assert!(
            with(&format!("{corner},1,2\n1,0,5\n2,0,0\n")).refusal(&[]).contains("rows may be destinations")
        );
    }
    let titled = "Table 3: Vehicle trips (thousands)\no,d,trips\nA,D,0.013\n";
    assert!(with(titled).refusal(&[]).contains("says `thousands`"));
    let import = stated(titled, "scale = 1000").import(&[]);
    assert!(import.summary.trips == 13 && import.has_note("passed over: Table 3: Vehicle trips (thousands)"));
    assert!(with("Quelle,Ziel,Fahrten\nA,D,9\n").refusal(&[]).contains(r#"= "origin""#));
}

#[test]
fn a_statement_comes_before_the_dictionary_and_the_figures() {
    let keys = "columns = { Quelle = 'origin', Ziel = 'destination', Fahrten = 'vehicles', Art = 'mode' }";
    for (demand, statement, trips) in [
        ("o,d,car,truck\nA,D,9,4\n", "columns.truck = 'ignored'", 9),
        ("o,d,car,bus\nA,D,9,4\n", "columns.bus = { class = 'bus' }", 13),
        ("o,d,Car (persons)\nA,D,12\n", "columns.'Car (persons)' = { persons_per_vehicle = 1.5 }", 8),
        ("o,d,sov,hov2,auto\nA,D,9,4,13\n", "columns.auto = 'vehicles'", 26),
        ("o,d,car,truck,x\nA,D,9,4,13\nA,B,0,0,2\n", "columns.x = { total_of = ['car', 'truck'] }", 15),
        ("Quelle;Ziel;Art;Fahrten\nA;D;car;5\nA;D;walk;9\n", keys, 5),
        ("o,d,trip_mode,trips\nA,D,SHARED2,8\n", "labels.trip_mode.SHARED2 = { class = 'hov2' }", 8),
        ("o,d,period,trips\nA,D,early,8\n", "labels.period.early = { period = '05:00-06:00' }", 8),
    ] {
        assert_eq!(stated(demand, statement).import(&[]).summary.trips, trips, "{statement}");
    }
}

#[test]
fn a_statement_that_does_not_fit_is_refused() {
    for (statement, says) in [
        ("columns.lorry = 'vehicles'", "the table has no `lorry`"),
        ("columns.car = 'vehicle'", "`car` has the role `vehicle`"),
        ("columns.car = { clas = 'car' }", "unknown field `clas`"),
        ("columns.car = { persons_per_vehicle = 0 }", "from 1 to 1000"),
        ("columns.car = { total_of = ['truck'] }", "is not their sum"),
        ("columns.car = { total_of = ['van'] }", "the table has no `van`"),
        ("labels.o.Z = 'ignored'", "the table has no `Z`"),
    ] {
        let said = stated("o,d,car,truck\nA,D,9,4\n", statement).refusal(&[]);
        assert!(said.contains(says), "{said}");
    }
}

#[test]
fn the_reading_is_printed_and_saved() {
    let import = with("o,d,Car,HGV,Walk,Total\nA,D,9,4,7,20\n").import(&[]);
    for line in
        ["`Car` (9) as vehicles of the class car", "`Walk` (7) as not driven", "`Total` (20) as the total of"]
    {
        assert!(import.has_note(&format!("read: in demand.csv, {line}")), "{}", import.summary);
    }
    assert!(
        import
            .text("reading.toml")
            .contains(r#""Total" = { total_of = ["Car", "HGV", "Walk"] }  # 20 in all"#)
    );
    assert!(with("o,d,Car,HGV,Total\nA,D,9,4,13\nA,B,,,5\n").import(&[]).has_note("but for 5 that count"));
    assert!(with(",B,D\nA,1,3\n").import(&[]).has_note("every cell (4)"));
}

#[test]
fn trips_may_be_given_as_parquet() {
    let text = |texts: [&str; 3]| Arc::new(StringArray::from(texts.to_vec())) as ArrayRef;
    let columns = [
        ("origin", text(["A"; 3])),
        ("destination", text(["D"; 3])),
        ("trip_mode", text(["DRIVEALONE", "Bus, minibus or coach", "TAXI"])),
        ("depart", Arc::new(TimestampNanosecondArray::from(vec![27_000_000_000_000; 3]))),
        ("weight", Arc::new(Float64Array::from(vec![1.125, 5.0, 1.875]))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    let file = writer.into_inner().unwrap();
    let trips = town().with("trips.parquet", &file).import(&["--demand", "trips.parquet"]).run("");
    assert!(trips.len() == 3 && trips.iter().all(|trip| (at("07:30")..at("08:00")).contains(&trip.depart)));
    let cut_short = town().with("trips.parquet", &file[..file.len() / 2]);
    assert!(cut_short.refusal(&["--demand", "trips.parquet"]).contains("Parquet"));
    assert!(with("$O;D3\n* From To\n7.00 8.00\n1.00\nA D 4\n").refusal(&[]).contains("Visum"));
}
