//! Whether a row of crashes includes other rows of its type of road, by its name or by its figures.

use std::collections::BTreeMap;

use tidewarp_import::reading::Name;

use super::ALL;
use super::crashes::Risk;

/// The letters of the scale of injuries that American police use.
const KABCO: &str = "kabco";
/// Short names for the killed together with some of the injured, and names for the killed alone.
const WITH_THE_KILLED: [&str; 6] = ["ksi", "fsi", "fi", "f+i", "f&i", "f+si"];
const KILLED: [&str; 8] =
    ["fatal", "fatality", "fatalities", "fatal crash", "fatal crashes", "killed", "death", "k"];
/// Published rates are rounded, so a sum may be off by this share.
const ROUNDING_SHARE: f64 = 0.03;
/// A subtotal's cost may differ from the mean of its parts' by this share.
const COST_SHARE: f64 = 0.1;

/// `all` has the severity too, and its names are in lower case.
pub fn includes_others(severity: &str, all: &BTreeMap<String, Risk>) -> bool {
    let (names, mut others): (Vec<&str>, Vec<Risk>) =
        all.iter().filter(|(name, _)| *name != severity).map(|(name, risk)| (name.as_str(), risk)).unzip();
    others.retain(|it| it.per_vehicle_metre > 0.0);
    others.sort_by(|one, next| one.cost_each.total_cmp(&next.cost_each));
    // A subtotal is of severities that lie next to each other.
    let mut neighbours = (2..=others.len()).flat_map(|count| others.windows(count));
    is_called_a_total(severity)
        || parts_of(severity).iter().any(|part| names.contains(&part.as_str()))
        || neighbours.any(|parts| is_sum(all[severity], parts))
}

fn is_called_a_total(severity: &str) -> bool {
    let is_whole =
        |word| [ALL, KABCO, "any", "sum", "overall", "combined", "average", "mean"].contains(&word);
    Name::new(severity).is_a_total()
        || severity.trim_end_matches([':', '.']).split([' ', '_']).next().is_some_and(is_whole)
            && !severity.contains("other")
}

/// Those that a name such as `fatal and injury` or `kab` joins.
fn parts_of(severity: &str) -> Vec<String> {
    if severity.len() > 1 && KABCO.contains(severity) {
        return severity.chars().map(String::from).collect();
    }
    if WITH_THE_KILLED.contains(&&*severity.replace(' ', "")) {
        return KILLED.map(String::from).into();
    }
    let joined = [" and ", " or ", " plus ", "_and_"]
        .iter()
        .fold(severity.into(), |name: String, word| name.replace(word, "+"));
    // A comma by itself begins a remark, as in `injury, severity unknown`.
    let is_a_list = joined.contains(['+', '&', '/']);
    joined.split(['+', '&', '/', ',']).filter(|_| is_a_list).map(|part| part.trim().into()).collect()
}

/// `parts` rise in cost. A severity of its own may have their rate by chance, but then hardly a cost among theirs.
fn is_sum(own: Risk, parts: &[Risk]) -> bool {
    let rates = || parts.iter().map(|it| it.per_vehicle_metre);
    let rate = rates().sum::<f64>();
    let cost = parts.iter().map(|it| it.per_vehicle_metre * it.cost_each).sum::<f64>() / rate;
    let apart = (own.per_vehicle_metre - rate).abs();
    let is_among_them = (parts[0].cost_each..=parts[parts.len() - 1].cost_each).contains(&own.cost_each);
    let needs_each = rates().all(|part| 2.0 * apart < part);
    apart <= ROUNDING_SHARE * rate
        && (is_among_them && needs_each || (own.cost_each - cost).abs() <= COST_SHARE * cost)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn totals_among(rows: &[(&str, f64, f64)]) -> Vec<String> {
        let all = BTreeMap::from_iter(rows.iter().map(|&(name, per_vehicle_metre, cost_each)| {
            (name.into(), Risk { per_vehicle_metre, cost_each })
        }));
        all.keys().filter(|name: &&String| includes_others(name, &all)).cloned().collect()
    }

    #[test]
    fn a_subtotal_is_known_by_its_figures_or_its_name() {
        let scale =
            [("k", 0.012, 12e6), ("a", 0.06, 1.1e6), ("b", 0.21, 2.3e5), ("c", 0.33, 1.1e5), ("o", 1.4, 5e3)];
        assert!(totals_among(&scale).is_empty());
        for total in [
            ("ksi", 0.07, 2.9e6),
            ("injury", 0.6, 2e5),
            ("casualty", 0.61, 4.8e5),
            ("kab", 9.0, 1.0),
            ("k + a", 9.0, 1.0),
        ] {
            assert_eq!(totals_among(&[&scale[..], &[total]].concat()), [total.0]);
        }
    }

    #[test]
    fn a_short_name_includes_the_killed_though_its_other_part_has_no_row() {
        for name in ["ksi", "f + i", "fatal, serious and slight"] {
            assert_eq!(totals_among(&[("fatal", 0.01, 2e6), (name, 0.1, 5e5), ("damage", 0.6, 3e3)]), [name]);
        }
        assert!(totals_among(&[("injury", 0.5, 2e5), ("injury, severity unknown", 0.1, 1e5)]).is_empty());
    }

    #[test]
    fn round_rates_that_happen_to_add_up_are_no_subtotal() {
        assert!(
            totals_among(&[("fatal", 0.1, 1e7), ("injury", 0.4, 2e5), ("damage only", 0.5, 8e3)]).is_empty()
        );
        assert!(
            totals_among(&[("fatal", 0.01, 1e7), ("serious", 0.5, 5e5), ("slight", 0.5, 3e4)]).is_empty()
        );
        assert!(totals_among(&[("fatal", 0.01, 1e7), ("non-fatal injury", 0.5, 2e5)]).is_empty());
    }
}
