//! Tables whose plain reading would be wrong, each beside an ordinary one that looks like it.

use std::sync::Arc;

use arrow_array::types::Int32Type;
use arrow_array::{ArrayRef, DictionaryArray, Int32Array, RecordBatch, StringArray};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use crate::gmns::town;
use crate::rig::{Files, Import, at};

fn with(demand: &str) -> Files {
    town().with("demand.csv", demand)
}

fn rows(heading: &str, count: usize, row: impl Fn(usize) -> String) -> String {
    format!("{heading}\n{}", String::from_iter((0..count).map(|at| row(at) + "\n")))
}

fn hours(import: &Import) -> Vec<u64> {
    import.run("").iter().map(|trip| trip.depart / at("01:00")).collect()
}

#[test]
fn each_doubt_is_named_and_its_draft_gives_the_likely_trips() {
    for (demand, says, trips) in [
        ("trip_id,o,d,vehicles\n1,A,D,9\n2,A,B,4\n", "as many as `vehicles` says", 13),
        ("trip_id,o,d,car,truck\n1,A,D,9,2\n2,A,B,0,2\n", "as many as `truck` says", 13),
        ("o,d,depart,n\nA,D,07:00,9\nA,D,08:00,4\n", "as many as `n` says", 13),
        ("o,d,volume,visitor_trips\nA,D,9,4\n", "whether `visitor_trips` counts trips", 9),
        ("o,d,depart,purpose,Fahrten\nA,D,07:00,work,9\nA,D,07:00,shop,4\n", "as many as `Fahrten` says", 13),
        ("o,d,hour,pcu\nA,D,7,9\nA,D,8,4\n", "as many as `pcu` says", 13),
        ("o,d,depart,travday\nA,D,07:03,Mon\nA,D,07:09,Tue\n", "by the column `travday`", 1),
        ("o,d,depart,tdaydate\nA,D,07:03,20310505\nA,D,07:09,20310506\n", "by the column `tdaydate`", 1),
        ("o,d,scen_id,trips\nA,D,1,9\nA,D,2,8\nA,B,1,4\nA,B,2,3\n", "by the column `scen_id`", 13),
        ("o,d,car_trips,auto_2045\nA,D,13,20\n", "and for 2045", 13),
        ("o,d,car,car_2045\nA,D,13,20\n", "and for 2045", 13),
        ("o,d,class,trips\nA,D,Car,13\nA,D,2045 Car,20\n", "and for 2045", 13),
        (
            "o,d,period,trips\nA,D,07:00-08:00,9\nA,D,07:30-08:30,8\nA,D,08:00-09:00,4\n",
            "`07:30-08:30` and",
            13,
        ),
        ("o,d,07:00-08:00,08:00-09:00,07:30-08:30\nA,D,9,4,8\n", "overlap", 13),
        ("o,d,period,trips\nA,D,07:00-09:00,13\nA,D,07:15-07:30,13\n", "so it may be no total", 13),
        ("o,d,class,trips\nA,D,Car,9\nA,D,Truck,1\nA,D,Fahrrad,3\n", "the mode `Fahrrad`", 13),
        ("o,d,class,trips\nA,D,Car,13\nA,D,Walk,5\nA,D,Bus,3\n", "the mode `Bus`", 13),
        ("o,d,class,trips\nA,D,Leicht,90\nA,D,Schwer,10\nA,D,Kfz,100\n", "`Kfz` equals", 100),
        ("o,d,stat,value\nA,D,Estimate,13\nA,D,Margin of error,4\n", "by the column `stat`", 13),
        ("o,d,exit_time,entry_time\nA,D,07:13,07:03\nA,D,07:19,07:09\n", "by the column `entry_time`", 2),
        ("o,d,mode,is_driver,trips\nA,D,car,1,13\nA,D,car,0,4\n", "drivers and of their passengers", 13),
    ] {
        let said = with(demand).refusal(&[]);
        assert!(said.contains(says), "{said}");
        let draft = said.split_once("\n\n").unwrap().1;
        assert_eq!(with(demand).with("demand.toml", draft).import(&[]).summary.trips, trips, "{draft}");
    }
}

#[test]
fn ordinary_tables_that_look_like_those_are_read() {
    for (demand, trips) in [
        ("trip_id,o,d,flow\n1,A,D,9\n2,A,B,4\n", 13),
        (
            "trip_id,person_id,o,d,depart,age,num_vehicles,trip_count\n1,1,A,D,07:00,41,2,2\n2,2,A,B,08:00,33,3,4\n",
            2,
        ),
        ("trip_id,o,d,depart,speed,Alter\n1,A,D,07:03:20,31,41\n2,A,B,08:11:00,44,33\n", 2),
        (
            "trip_id,o,d,depart,fare_amount,stop_count,vehicle_age,num_autos\n1,A,D,07:03,9,2,4,2\n2,A,B,08:11,7,3,5,2\n",
            2,
        ),
        (
            "trip_id,o,d,depart,day_part,end_date,day_id\n1,A,D,07:03,early,2031-05-06,11\n2,A,B,23:51,late,2031-05-07,21\n",
            2,
        ),
        ("o,d,trips,fare_amount,vehicle_age\nA,D,13,9,4\n", 13),
        ("o,d,depart,weight,day_of_week\nA,D,07:03,9,Tue\nA,B,07:09,4,Wed\n", 13),
        ("trip_id,o,d,depart,tod\n1,A,D,07:30,AM\n2,A,D,17:30,PM\n", 2),
        ("trip_id,o,d,depart,time_of_day\n1,A,D,07:30,Morning\n2,A,D,17:30,Evening\n", 2),
        ("household_id,person_id,vehicle_id,o,d,depart\n1,1,1,A,D,07:03\n2,2,1,A,D,07:03\n", 2),
        ("person_id,vehicle_id,o,d,depart,mode\n1,7,A,D,07:03,car driver\n2,7,A,D,07:03,car passenger\n", 1),
        ("o,d,Zweck,purpose,trips\nA,D,Arbeit,1,9\nA,D,Einkauf,2,4\n", 13),
        ("o,d,path_id,district,trips\nA,D,1,North,9\nA,D,2,North,4\n", 13),
        ("o,d,period,trips\nA,D,07:00-08:00,9\nA,B,07:30-08:30,4\n", 13),
        ("o,d,period,trips\nA,D,07:00-08:00,9\nA,D,08:00-09:00,4\nA,D,07:00-09:00,13\n", 13),
        ("o,d,class,trips\nA,D,Driver,13\nA,D,Passenger,4\n", 13),
        ("o,d,class,trips\nA,D,Passenger,9\nA,D,Freight,4\n", 13),
        ("o,d,class,trips\nA,D,Car,9\nA,D,Bus,4\n", 13),
        ("o,d,trip_mode,Trips (vehicles)\nA,D,DRIVEALONE,9\nA,D,SHARED2,4\n", 13),
        ("o,d,period,trips\nA,D,22:00-06:00,9\nA,D,06:00-22:00,4\n", 13),
    ] {
        assert_eq!(with(demand).import(&[]).summary.trips, trips, "{demand}");
    }
}

#[test]
fn what_no_role_can_mend_is_refused_with_no_draft() {
    let quarter =
        rows("o,d,depart,date", 90, |at| format!("A,D,07:03,2031-{:02}-{:02}", 1 + at / 28, 1 + at % 28));
    for (demand, says) in [
        ("trip_id,o,d,depart,am_pm\n1,A,D,7:30,AM\n2,A,D,5:30,PM\n", "each whole time in one cell"),
        ("trip_id,o,d,depart,half\n1,A,D,7:30,A\n2,A,D,5:30,P\n", "each whole time in one cell"),
        ("trip_id,o,d,depart_hour,depart_minute\n1,A,D,7,10\n2,A,D,8,45\n", "each whole time in one cell"),
        ("person_id,vehicle_id,o,d,depart\n1,7,A,D,07:03\n2,7,A,D,07:03\n", "repeat the `vehicle_id`"),
        ("trip_id,o,d,depart\n7,A,D,07:03\n7,A,D,07:03\n", "repeat the `trip_id`"),
        (&quarter, "too many values for a draft"),
    ] {
        let said = with(demand).refusal(&[]);
        assert!(said.contains(says) && !said.contains("[[table]]"), "{said}");
    }
}

#[test]
fn an_end_is_a_periods_unless_it_is_one_trips_arrival() {
    for heading in ["agent_id,o,d,start,end,volume", "row,o,d,start,end,weight"] {
        let import = with(&format!("{heading}\n1,A,D,06:00,09:00,6\n")).import(&[]);
        assert_eq!(hours(&import), [6, 6, 7, 7, 8, 8], "{heading}");
    }
    let nested =
        rows("o,d,volume,start_time,end_time", 20, |at| format!("A,D,1,07:{:02},08:{:02}", 21 + at, 59 - at));
    let departures = Vec::from_iter(with(&nested).import(&[]).run("").iter().map(|trip| trip.depart));
    assert_eq!(departures, Vec::from_iter((21..41).map(|minute| at(&format!("07:{minute}")))));
}

#[test]
fn times_are_not_taken_for_the_nights() {
    assert_eq!(hours(&with("o,d,Cars (17:00-18:00),Trucks (17:00-18:00)\nA,D,2,1\n").import(&[])), [17; 3]);
    for span in ["5pm-6pm", "5-6 PM", "17-18h"] {
        assert_eq!(hours(&with(&format!("o,d,Trips ({span})\nA,D,2\n")).import(&[])), [17; 2], "{span}");
    }
    assert!(with("o,d,Trips (PM)\nA,D,2\n").refusal(&[]).contains("nothing says when that is"));
    for demand in [
        "o,d,period,trips\nA,D,12:00-1:00,2\n",
        "o,d,start,end,trips\nA,D,11,2,2\n",
        "o,d,10:00-3:00\nA,D,2\n",
    ] {
        assert!(with(demand).refusal(&[]).contains("may end in the afternoon"), "{demand}");
    }
    let days = with("trip_id,o,d,depart\n1,A,D,0.3125\n2,A,D,0.71875\n");
    assert!(days.refusal(&[]).contains("fractions of a day"));
    assert_eq!(hours(&days.import(&["--depart-unit", "days"])), [7, 17]);
}

#[test]
fn a_draft_is_taken_beside_the_occupancies_that_it_was_made_with() {
    let (demand, options) =
        ("o,d,trip_mode,trips\nA,D,SHARED3,12\nA,D,GONDOLA,1\n", ["--occupancies", "SHARED3=4"]);
    let said = with(demand).refusal(&options);
    assert_eq!(
        with(demand).with("demand.toml", said.split_once("\n\n").unwrap().1).import(&options).summary.trips,
        4
    );
}

#[test]
fn labels_that_are_too_many_are_refused_before_they_are_compared() {
    let said = with(&rows("o,d,vehicle_type", 30_000, |at| format!("A,D,veh{at}"))).refusal(&[]);
    assert!(said.contains("`vehicle_type` has 30000 different labels"), "{said}");
}

fn parquet(note: &str, compression: Compression) -> Vec<u8> {
    let text = |text| Arc::new(StringArray::from(vec![text; 40])) as ArrayRef;
    let notes =
        DictionaryArray::<Int32Type>::new(vec![0; 40].into(), Arc::new(StringArray::from(vec![note])));
    let columns = [
        ("o", text("A")),
        ("d", text("D")),
        ("trips", Arc::new(Int32Array::from(vec![2; 40]))),
        ("note", Arc::new(notes)),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let properties = WriterProperties::builder().set_compression(compression).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

fn import_parquet(file: &[u8]) -> Result<usize, String> {
    let import =
        town().with("trips.parquet", file).try_import(&["--demand", "trips.parquet", "--rounds", "1"]);
    import.map(|it| it.summary.trips).map_err(|error| error.to_string())
}

#[test]
fn parquet_is_read_in_every_usual_compression() {
    let levelled = [Compression::GZIP(Default::default()), Compression::BROTLI(Default::default())];
    for compression in
        levelled.into_iter().chain([Compression::LZ4_RAW, Compression::LZ4, Compression::SNAPPY])
    {
        assert_eq!(import_parquet(&parquet(&"x".repeat(300_000), compression)), Ok(80), "{compression}");
    }
}

#[test]
fn no_damaged_byte_of_parquet_causes_a_panic() {
    let (file, mut refused) = (parquet("x", Compression::UNCOMPRESSED), 0);
    let footer = u32::from_le_bytes(file[file.len() - 8..][..4].try_into().unwrap()) as usize;
    for (at, value) in (5..file.len() - 8 - footer).flat_map(|at| [(at, 0), (at, 255)]) {
        let mut damaged = file.clone();
        damaged[at] = value;
        refused += usize::from(import_parquet(&damaged).is_err());
    }
    assert!(refused > 50, "{refused}");
}

/// Its column `trips` has the figures 9 and 4, in a page with a checksum.
#[test]
fn a_page_of_parquet_that_fails_its_checksum_is_refused() {
    let mut file = include_bytes!("checksummed.parquet").to_vec();
    assert_eq!(import_parquet(&file), Ok(13));
    let figures = [9_i64, 4].map(i64::to_le_bytes).concat();
    let at = file.windows(figures.len()).position(|it| it == figures).unwrap();
    file[at] ^= 2;
    assert!(import_parquet(&file).unwrap_err().contains("checksum"));
}

#[test]
fn a_heading_of_two_rows_tells_repeated_columns_apart() {
    for heading in [
        ",,07:00-08:00,07:00-08:00,17:00-18:00,17:00-18:00\norigin,destination,Car,HGV,Car,HGV",
        "Zones,,07:00-08:00,,17:00-18:00,\norigin,destination,Car,HGV,Car,HGV",
    ] {
        let import =
            crate::gmns::town().with("demand.csv", format!("{heading}\nA,D,10,1,20,3\n")).import(&[]);
        assert_eq!((import.summary.trips, import.rules().classes.len()), (34, 2), "{}", import.summary);
        assert!(import.has_note("(3) as vehicles of the class hgv in 17:00-18:00"), "{}", import.summary);
    }
    let by_class =
        ",,Car,,HGV,\norigin,destination,07:00-08:00,17:00-18:00,07:00-08:00,17:00-18:00\nA,D,10,20,1,3\n";
    assert!(
        crate::gmns::town()
            .with("demand.csv", by_class)
            .import(&[])
            .has_note("(3) as vehicles of the class hgv in 17:00-18:00")
    );
}

#[test]
fn further_columns_titles_and_steps_that_change_the_trips_are_heeded() {
    let with = |table: &str| crate::gmns::town().with("demand.csv", table);
    for (table, said) in [
        ("origin,destination,trips,weight\nA,D,10,3\n", "\"weight\" = \"weight\""),
        ("Person trips\norigin,destination,trips\nA,D,10\n", "by the title, `trips` counts persons"),
        (
            "origin,destination,period,trips\nA,D,07:00-10:00,100\nA,D,07:30-08:30,45\n",
            "\"07:30-08:30\" = \"ignored\"",
        ),
    ] {
        assert!(with(table).refusal(&[]).contains(said), "{}", with(table).refusal(&[]));
    }
    let stated = "[[table]]\nfile = 'demand.csv'\ncolumns = { a = { total_of = ['a'] }, b = 'vehicles' }";
    assert!(
        with("origin,destination,a,b\nA,D,10,5\n")
            .with("demand.toml", stated)
            .refusal(&[])
            .contains("total of itself")
    );
    assert_eq!(
        with("orig_taz,destination,destination_taz,trips\nA,B,D,1\n").import(&[]).run("")[0].destination,
        "D"
    );
    let trips = with("origin,destination,start,trips\nA,D,06:00,10\nA,D,08:00,10\nA,D,10:00,10\n")
        .import(&[])
        .run("");
    assert_eq!(trips.iter().filter(|trip| trip.depart / 3_600_000 == 7).count(), 5);
}

#[test]
fn many_cases_blank_subtotals_and_units_in_a_title_are_not_passed_over() {
    let with = |table: &str| crate::gmns::town().with("demand.csv", table);
    let rows = String::from_iter((1..=48).map(|case| format!("A,D,{case},3\nA,B,{case},2\n")));
    for (table, said) in [
        (&*format!("origin,destination,time_bin,trips\n{rows}"), "`time_bin`"),
        ("origin,destination,purpose,trips\nA,D,work,7\nA,D,shop,5\nA,D,,12\n", "\"\" = \"ignored\""),
        ("AM peak (PCUs)\norigin,destination,HGV\nA,D,10\n", "passenger car units"),
        ("Flows in veh/h\norigin,destination,period,trips\nA,D,07:00-09:00,10\n", "--demand-scale 2"),
        ("In thousands\norigin,destination,car (000s),truck\nA,D,0.1,0.02\n", "says `thousands`"),
    ] {
        assert!(with(table).refusal(&[]).contains(said), "{}", with(table).refusal(&[]));
    }
    let running = "origin,destination,car_trips,cumulative_car_trips\nA,D,7,7\nA,B,5,12\n";
    assert_eq!(with(running).import(&[]).summary.trips, 12);
    let numbered = String::from_iter((1..=48).map(|id| format!("A,D,{id},2\n")));
    assert_eq!(with(&format!("origin,destination,serial,trips\n{numbered}")).import(&[]).summary.trips, 96);
    let trucks = "trip_id,origin,destination,depart,Weight (tonnes)\n1,A,D,07:01,7.5\n2,A,D,07:09,18\n";
    assert_eq!(with(trucks).import(&[]).summary.trips, 2);
    assert!(
        with(&trucks.replace("Weight (tonnes)", "gross_up_factor")).refusal(&[]).contains("how many trips")
    );
}

#[test]
fn a_draft_gives_numbered_hours_their_periods() {
    let wide = ["7:00,8:00", "h7,h8", "trips_07,trips_08", "Cars 7am,Cars 8am", "Cars 7-8,Cars 8-9"];
    let long = [
        "hour_ending,trips\nA,D,8,3\nA,D,9,5",
        "Time Ending,trips\nA,D,08:00,3\nA,D,09:00,5",
        "time_bin,trips\nA,D,\"[7, 8)\",3\nA,D,\"[8, 9)\",5",
    ];
    for table in wide.map(|it| format!("{it}\nA,D,3,5")).into_iter().chain(long.map(String::from)) {
        let files = crate::gmns::town().with("demand.csv", format!("origin,destination,{table}\n"));
        let said = files.refusal(&[]);
        let trips = files.with("demand.toml", said.split_once("\n\n").unwrap().1).import(&[]).run("");
        assert_eq!(
            Vec::from_iter(trips.iter().map(|trip| trip.depart / 3_600_000)),
            [7, 7, 7, 8, 8, 8, 8, 8],
            "{said}"
        );
    }
}

#[test]
fn a_flow_by_the_hour_is_not_drafted_as_all_the_trips_of_two() {
    for heading in ["vph", "car_vph", "trips_per_hour"] {
        let [one, two] = ["08", "09"].map(|end| {
            let files = with(&format!("o,d,period,{heading}\nA,D,07:00-{end}:00,10\n"));
            let said = files.refusal(&[]);
            files.with("demand.toml", said.split_once("\n\n").unwrap().1)
        });
        assert_eq!(one.import(&[]).summary.trips, 10);
        assert!(two.refusal(&[]).contains("--demand-scale 2"), "{heading}");
    }
}
