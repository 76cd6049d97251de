//! Which of the classes in a table of rates stands for each class of the demand.

use anyhow::{Context, Result, ensure};
use tidewarp_import::reading::{Meaning, Name, is_told_from_cars, words_of};
use tidewarp_traffic::rules::{Class, VehicleKind};

/// From the closest, which wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    OwnName,
    /// As `hov` is to the class `hov2`.
    PartOfItsKind,
    Kind,
    /// As `heavy` is to buses.
    TwoKinds,
    All,
}

/// What a label means, if that is all the vehicles of a kind, or of every kind.
fn whole_kind(label: &Name) -> Option<Meaning> {
    use Meaning::{Buses, Cars, MotorTraffic, Trucks};
    label
        .meaning()
        .filter(|it| matches!(it, Cars | Trucks | Buses | MotorTraffic) && label.narrowing().next().is_none())
}

fn fit(label: &str, class: &Class) -> Option<Fit> {
    let name = Name::new(label);
    match (whole_kind(&name), class.kind) {
        _ if words_of(label).concat() == words_of(&class.name).concat() => Some(Fit::OwnName),
        (None, _) => {
            (name.meaning().is_some() && name.includes(&Name::new(&class.name))).then_some(Fit::PartOfItsKind)
        }
        (Some(Meaning::MotorTraffic), _) => Some(Fit::All),
        (Some(Meaning::Trucks), VehicleKind::Truck | VehicleKind::Bus) if name.has("trucks and buses") => {
            Some(Fit::TwoKinds)
        }
        (Some(Meaning::Cars), _) if is_told_from_cars(class) && !name.has("cars and vans") => None,
        (Some(Meaning::Cars), VehicleKind::Car)
        | (Some(Meaning::Trucks), VehicleKind::Truck)
        | (Some(Meaning::Buses), VehicleKind::Bus) => Some(Fit::Kind),
        _ => None,
    }
}

/// A label for each class.
pub fn choose<'a>(labels: &[&'a str], classes: &[Class]) -> Result<Vec<&'a str>> {
    // A row with a misspelt class would otherwise be passed over.
    for label in labels.iter().filter(|label| whole_kind(&Name::new(label)).is_none()) {
        ensure!(
            classes.iter().any(|class| fit(label, class).is_some()),
            "the demand has no class `{label}`, only {}; rename those rows, or delete them",
            Vec::from_iter(classes.iter().map(|class| class.name.as_str())).join(", ")
        );
    }
    let of_class = |class: &Class| {
        let (name, mut fitting) = (
            &class.name,
            Vec::from_iter(labels.iter().filter_map(|&label| Some((fit(label, class)?, label)))),
        );
        fitting.sort_unstable();
        let &(best, label) = fitting
            .first()
            .with_context(|| match is_told_from_cars(class) {
                true => format!("no row is for the class `{name}` or for `all`, and it does not emit as a car does; add rows for it"),
                false => format!("no row is for the class `{name}`, or for its kind or `all`"),
            })?;
        match fitting.get(1).filter(|other| other.0 == best) {
            Some((_, other)) => anyhow::bail!(
                "both `{label}` and `{other}` fit the class `{name}`; give one of them its name"
            ),
            None => Ok(label),
        }
    };
    let chosen = classes.iter().map(of_class).collect::<Result<Vec<_>>>()?;
    // Of `car` and `cars`, one would be passed over, and with it a part of the curve.
    let kind = |label: &str| {
        Some(Name::new(label))
            .and_then(|it| Some((whole_kind(&it)?, it.has("trucks and buses") || it.has("cars and vans"))))
    };
    for label in labels.iter().filter(|label| !chosen.contains(label) && kind(label).is_some()) {
        if let Some(other) = chosen.iter().find(|other| kind(other) == kind(label)) {
            anyhow::bail!("`{label}` and `{other}` are the same vehicles; give their rows one name");
        }
    }
    Ok(chosen)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_van_does_not_take_the_rates_of_cars() {
        let classes = ["car", "lgv"].map(Class::named);
        let refusal = choose(&["car", "truck"], &classes).unwrap_err().to_string();
        assert!(refusal.contains("no row is for the class `lgv`"), "{refusal}");
        assert_eq!(choose(&["car", "all"], &classes).unwrap(), ["car", "all"]);
        assert_eq!(choose(&["car", "ldv"], &classes).unwrap(), ["car", "ldv"]);
        assert_eq!(choose(&["ldv"], &classes).unwrap(), ["ldv", "ldv"]);
    }

    #[test]
    fn each_class_gets_the_closest_label_or_a_refusal() {
        let classes = ["commuter", "hov2", "heavy_truck", "bus"].map(Class::named);
        let chosen = |labels: &'static str| {
            choose(&Vec::from_iter(labels.split(',')), &classes)
                .map(|it| it.join(","))
                .map_err(|it| it.to_string())
        };
        for (labels, expected) in [
            ("all", "all,all,all,all"),
            ("passenger cars,hgv,coaches", "passenger cars,passenger cars,hgv,coaches"),
            ("ldv,hdv", "ldv,ldv,hdv,hdv"),
            ("all,hov,trucks,heavy truck", "all,hov,heavy truck,all"),
        ] {
            assert_eq!(chosen(labels).as_deref(), Ok(expected));
        }
        for (labels, problem) in [
            ("all,car,auto", "both `auto` and `car` fit"),
            ("all,bus,buses", "are the same vehicles"),
            ("all,light truck", "no class `light truck`"),
            ("all,diesel car", "no class `diesel car`"),
            ("car,truck", "no row is for the class `bus`"),
        ] {
            assert!(chosen(labels).is_err_and(|error| error.contains(problem)), "{labels}");
        }
    }
}
