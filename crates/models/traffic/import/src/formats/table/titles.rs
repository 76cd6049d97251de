//! What a title above the headings says of the unit. A title is not read, so it must not be alone in saying that.

use super::Table;
use super::stated_units::{CAR_UNITS, Term};
use crate::problem::Result;
use crate::reading::words_of;

const MULTIPLES: [&str; 7] =
    ["hundreds", "thousand", "thousands", "million", "millions", "billion", "billions"];
const IN_DIGITS: [&str; 7] = ["000s", "1000s", "00s", "100s", "x1000", "x100", "x000"];
/// These are multiples beside a currency, and `m` is otherwise a length.
const SHORT: [&str; 7] = ["k", "m", "mn", "mm", "mio", "b", "bn"];
const CURRENCIES: [&str; 11] = ["$", "£", "€", "¥", "usd", "eur", "gbp", "cad", "aud", "nzd", "chf"];
const NO_TRAFFIC: [&str; 9] =
    ["km", "mi", "miles", "kilometres", "kilometers", "dollars", "euros", "pounds", "cents"];
/// Columns with one of these in their names hold no amounts.
const NO_AMOUNTS: [&str; 9] =
    ["year", "time", "depart", "hour", "start", "end", "weight", "rate", "occupancy"];

/// The words of a title that multiply its figures. `$9 million` and `25,000` are only sums, and Thousand Oaks is a place.
fn multiple_in(title: &str, is_headed: impl Fn(&str) -> bool) -> Option<String> {
    let mut text = title.to_lowercase().replace("thousand oaks", "");
    CURRENCIES[..4].iter().for_each(|sign| text = text.replace(sign, &format!(" {sign} ")));
    // A title with no quotes has been cut at its commas.
    let text = text.replace(" 1 000", " 1,000");
    let words = text.split(|letter: char| !letter.is_alphanumeric() && !"$£€¥,.".contains(letter));
    let words = Vec::from_iter(
        words.map(|word| word.trim_matches([',', '.']).replace(',', "")).filter(|it| !it.is_empty()),
    );
    let word = |at: usize| words.get(at).map_or("", String::as_str);
    let multiplies = |&at: &usize| {
        let (before, own, after) = (word(at.wrapping_sub(1)), word(at), word(at + 1));
        let is_a_unit = ["in", "per", "x"].contains(&before) || before.is_empty() && after.is_empty();
        let is_part_of_one = ["100", "10", "hundred"].contains(&before) && word(at.wrapping_sub(2)) == "per";
        let is_in_a_sum = !own.ends_with('s')
            && is_an_amount(before)
            && text.match_indices(own).all(|(at, _)| text[..at].trim_end().ends_with(char::is_numeric));
        match () {
            () if MULTIPLES.contains(&own) => is_part_of_one || !is_in_a_sum && !is_headed(own),
            () if ["100", "1000", "100000"].contains(&own) => {
                is_a_unit && before != "in" || own == "1000" && CURRENCIES.contains(&before)
            }
            () if ["cents", "pence"].contains(&own) => before == "in" && !is_headed(own),
            () if SHORT.contains(&own) => {
                CURRENCIES.contains(&before)
                    || CURRENCIES.contains(&after) && word(at + 2).parse::<f64>().is_err()
            }
            () => IN_DIGITS.contains(&own) || own == "000" && !is_in_a_sum,
        }
    };
    (0..words.len()).find(multiplies).map(|at| words[at].clone())
}

/// A number that is neither a year nor the minutes of a whole hour.
fn is_an_amount(word: &str) -> bool {
    word.parse::<f64>().is_ok_and(|number| number > 0.0 && !(1950.0..2200.0).contains(&number))
}

/// `$18/hour` and `20 mi/h` say nothing of the traffic.
fn gives_hourly_flows(title: &str) -> bool {
    let title = format!("{} ", title.to_lowercase().replace([')', ']', ',', '.', ';'], " "));
    let is_of_other_things = |word: &str| {
        is_an_amount(word)
            || CURRENCIES.iter().any(|it| word.trim_matches(char::is_numeric) == *it)
            || NO_TRAFFIC.contains(&word.trim_start_matches(char::is_numeric))
    };
    let mut places = ["/h ", "/hr ", "/hour ", "per hour "].iter().flat_map(|unit| title.match_indices(unit));
    title.contains("vph ")
        || places
            .any(|(at, _)| !title[..at].trim_end().rsplit([' ', '(']).next().is_some_and(is_of_other_things))
}

impl Table {
    /// Once the rows have been read, it also knows which columns the title could be for.
    pub fn refuse_a_multiple_in_title(&self, fix: &str) -> Result<()> {
        let headings = &self.rows.headings;
        let has_its_own = |at: usize| {
            headings[at].unit.as_ref().is_some_and(|unit| unit.has(|it| matches!(it, Term::Multiple(_))))
        };
        let has_amounts = |&at: &usize| {
            headings[at].has_figures.get()
                && !headings[at].name.split('_').any(|word| NO_AMOUNTS.iter().any(|it| word.starts_with(it)))
        };
        let are_stated =
            (0..headings.len()).any(has_its_own) && (0..headings.len()).filter(has_amounts).all(has_its_own);
        match multiple_in(self.title(), |word| self.headings().any(|it| it.contains(word)))
            .filter(|_| !are_stated)
        {
            Some(word) => {
                Err(self.heading_place().error(format!("the title above the heading says `{word}`"), fix))
            }
            None => Ok(()),
        }
    }

    /// Whether the title says that the figures are for an hour, whatever their periods.
    pub fn is_titled_hourly(&self) -> bool {
        gives_hourly_flows(self.title())
    }

    /// Whether the title gives them as the unit, which `PCU factors` does not, and the headings leave that to it.
    pub fn is_titled_in_car_units(&self, column: usize) -> bool {
        let title = format!(" {} ", self.title().to_lowercase());
        let gives = |unit: &&str| {
            [format!(" in {unit}"), format!("({unit})"), format!("{unit}/h")]
                .iter()
                .any(|it| title.contains(it))
                || title.ends_with(&format!(" {unit} "))
        };
        let names_them = |at| CAR_UNITS.iter().any(|unit| self.label(at).to_lowercase().contains(unit));
        CAR_UNITS.iter().any(gives)
            && !self.label(column).to_lowercase().contains("veh")
            && !self.remark(column).contains("veh")
            && !(0..self.rows.headings.len()).any(|at| names_them(at) || self.is_in_car_units(at))
    }

    pub(crate) fn is_titled_in_persons(&self) -> bool {
        let words = words_of(self.title());
        let has = |any: &[&str]| words.iter().any(|word| any.contains(&word.as_str()));
        has(&["person", "persons", "people", "pax"])
            && !has(&["veh", "vehicle", "vehicles", "driver", "drivers", "contact"])
    }
}

#[cfg(test)]
mod tests {
    use super::{gives_hourly_flows, multiple_in};

    #[test]
    fn a_flow_by_the_hour_is_told_from_a_price_and_from_a_speed() {
        let flows = ["Flows (veh/h)", "Trips per hour, 2024", "Trips 2024 (per hour)", "AM, vph"];
        let others = ["Value of time $18/hour", "Parking at $2.50 per hour", "20 mi/h zones", "At 30km/h"];
        assert_eq!([flows, others].map(|titles| titles.map(gives_hourly_flows)), [[true; 4], [false; 4]]);
    }

    #[test]
    fn a_multiple_is_told_from_a_sum_and_from_a_name() {
        let multiplies =
            |title| multiple_in(title, |word| word == "million" && title.starts_with("Crash")).is_some();
        for title in [
            "Crash rates per 100 million VMT",
            "Capital programme ($000)",
            "All costs in $000s",
            "Scheme costs (£m)",
            "Costs (USD million)",
            "Costs, $M",
            "Kosten k€",
            "Unit: thousand trips",
            "Vehicle trips in 100s",
            "Trips ('000)",
            "Trips x 1,000",
            "Costs in $1 000",
            "Trips (1,000s)",
            "Trips 2024 (thousands)",
            "Trips 2024 thousand",
            "Trips 2030 ('000)",
            "Trips 07:00-08:15 (000)",
            "Table 3. Thousand trips",
        ] {
            assert!(multiplies(title), "{title}");
        }
        for title in [
            "Crash rates per million VMT",
            "Counts in Thousand Oaks",
            "The $9 million bridge",
            "25,000 trips on the M 25",
            "25 000 trips",
            "Option B $ 40",
            "Route 100, 2024",
        ] {
            assert!(!multiplies(title), "{title}");
        }
    }
}
