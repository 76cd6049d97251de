//! The attributes and shapes that the Open Matrix format allows.

use rust_hdf5::H5File;

use crate::rig::Files;

/// Each lookup has a name, its ids and perhaps a `DIM`. Gives the origin and the destination of each trip.
fn trips(
    rows: &[&[f32]],
    missing: Option<f64>,
    lookups: &[(&str, &[i32], Option<i32>)],
) -> Result<Vec<String>, String> {
    let scratch = tempfile::NamedTempFile::new().unwrap();
    let file = H5File::create(scratch.path()).unwrap();
    let matrix = file
        .create_group("data")
        .unwrap()
        .new_dataset::<f32>()
        .shape([rows.len() as u64, rows[0].len() as u64])
        .create("cars")
        .unwrap();
    matrix.write_raw(&rows.concat()).unwrap();
    missing.inspect(|value| {
        matrix.new_attr::<f64>().shape(()).create("NA").unwrap().write_numeric(value).unwrap()
    });
    let group = file.create_group("lookup").unwrap();
    for (name, ids, side) in lookups {
        let lookup = group.new_dataset::<i32>().shape([ids.len() as u64]).create(name).unwrap();
        lookup.write_raw(ids).unwrap();
        side.inspect(|side| {
            lookup.new_attr::<i32>().shape(()).create("DIM").unwrap().write_numeric(side).unwrap()
        });
    }
    drop((matrix, group));
    file.close().unwrap();
    let files = Files::new("gmns")
        .with("node.csv", "node_id\n1\n2\n3\n")
        .with("link.csv", "from_node_id,to_node_id,directed,length\n1,2,false,1\n2,3,false,1\n")
        .with("trips.omx", std::fs::read(scratch.path()).unwrap());
    let trips = files.try_import(&[]).map_err(|error| error.problem)?.run("");
    let mut pairs = Vec::from_iter(trips.iter().map(|trip| format!("{}>{}", trip.origin, trip.destination)));
    pairs.sort();
    Ok(pairs)
}

#[test]
fn a_cell_with_the_matrixs_missing_value_has_no_trips() {
    for missing in [999.0, -1.0, 99.9] {
        assert_eq!(trips(&[&[0.0, 1.0], &[missing as f32, 0.0]], Some(missing), &[]).unwrap(), ["1>2"]);
    }
}

#[test]
fn rows_and_columns_have_their_own_lookups() {
    let square: &[&[f32]] = &[&[1.0, 0.0], &[0.0, 0.0]];
    assert_eq!(trips(square, None, &[("o", &[2, 1], Some(0)), ("d", &[3, 2], Some(1))]).unwrap(), ["2>3"]);
    assert!(
        trips(square, None, &[("o", &[2, 1], Some(0))]).unwrap_err().contains("no lookup names the columns")
    );
    assert_eq!(
        trips(&[&[1.0, 1.0]], None, &[("o", &[3], None), ("d", &[1, 2], None)]).unwrap(),
        ["3>1", "3>2"]
    );
    let square: &[&[f32]] = &[&[0.0, 1.0], &[0.0, 0.0]];
    assert_eq!(trips(square, None, &[("taz", &[3, 1], None), ("zone", &[3, 1], None)]).unwrap(), ["3>1"]);
    assert!(
        trips(square, None, &[("a", &[3, 1], None), ("b", &[1, 3], None)])
            .unwrap_err()
            .contains("more than one")
    );
}

#[test]
fn a_matrix_that_is_named_for_a_period_has_its_classs_figures() {
    for (name, size) in [("truck", 2.5), ("TRUCK_AM", 2.5), ("pm_trucks_trips", 2.5), ("van_AM", 1.5)] {
        let scratch = tempfile::NamedTempFile::new().unwrap();
        let file = H5File::create(scratch.path()).unwrap();
        let matrix =
            file.create_group("data").unwrap().new_dataset::<f32>().shape([2, 2]).create(name).unwrap();
        matrix.write_raw(&[0.0_f32, 1.0, 0.0, 0.0]).unwrap();
        drop(matrix);
        file.close().unwrap();
        let files = Files::new("gmns")
            .with("node.csv", "node_id\n1\n2\n")
            .with("link.csv", "from_node_id,to_node_id,directed,length\n1,2,false,1\n")
            .with("use_definition.csv", "use,persons_per_vehicle,pce\ncar,1,1\ntruck,1,2.5\nvan,1,1.5\n")
            .with("trips.omx", std::fs::read(scratch.path()).unwrap());
        assert_eq!(files.import(&["--matrix", name]).rules().classes[0].size, size, "{name}");
    }
}
