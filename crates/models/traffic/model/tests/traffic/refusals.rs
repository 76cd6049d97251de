//! Scenarios that must be refused, with the key at fault.

use crate::{SMALL, read};

#[test]
fn bad_values_are_refused_by_key() {
    for (setting, complaint) in [
        ("end=07:00", "end: expected a time after start"),
        ("city.intersections=3", "city.intersections: found 3"),
        ("city.aspect=nan", "city.aspect: found NaN"),
        ("city.lakes=1", "city.lakes: unknown key"),
        ("demand.trips=-1", "demand.trips: found -1"),
        ("demand.profile=[['03:00', 1], ['04:00', 1]]", "demand.profile: expected some weight"),
        ("demand.profile=[['08:00', 1], ['07:00', 1]]", "demand.profile[1][0]: expected times in order"),
        ("demand.hotspot.0.role=both", "demand.hotspot[0].role: found"),
        ("demand.hotspot.0.path.1.at=07:00", "demand.hotspot[0].path[1].at: expected a time after"),
        ("demand.hotspot.0.path=[]", "demand.hotspot[0].path: expected a list"),
        (
            "demand.hotspot.1.path.0.share=0.95",
            "demand.hotspot[1].path[0].share: the hot spots' shares come to 1.05",
        ),
        ("incident.0.to=07:00", "incident[0].to: expected a time after from"),
        ("incident.0.capacity=-1", "incident[0].capacity: found -1"),
        ("output.tables=[trips, trips]", "output.tables[1]: named twice"),
        ("output.bin=0s", "output.bin: found"),
    ] {
        let Err(error) = read(SMALL, &[setting]) else { panic!("{setting} was accepted") };
        assert!(error.0.starts_with("city.toml") && error.0.contains(complaint), "{setting}: {error}");
    }
}
