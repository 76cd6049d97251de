//! Tables with known totals, under many spellings. Each is read rightly, or is refused with a draft. That draft is
//! accepted as it stands, and gives the right totals once its marked lines, and no others, have been corrected.

use tidewarp_model::hash::mix;

use crate::gmns::town;
use crate::rig::{Files, Import, at};

pub const PAIRS: [[&str; 2]; 5] = [["A", "B"], ["A", "C"], ["A", "D"], ["B", "D"], ["C", "D"]];
const PERIODS: [(&str, &str); 2] = [("07:00-08:00", "AM"), ("16:00-17:00", "PM")];

/// Each line is one kind of vehicles.
const DRIVEN: [&[&str]; 6] = [
    &[
        "SOV",
        "Drive alone",
        "DA",
        "Car driver",
        "car_work",
        "Pkw allein",
        "Cars and taxis",
        "Car training",
        "LV",
    ],
    &["HOV2", "Shared ride 2", "SR2", "Carpool", "HOV2_TOLL", "Fahrgemeinschaft", "Car w/ passenger"],
    &["Van", "LGV", "Transit van", "Public works van", "Lieferwagen", "Light commercial"],
    &["Medium truck", "Truck (medium)", "SUT", "OGV1", "Camion", "Truck pass-through", "Truck (M) trips"],
    &["Heavy truck", "Truck (heavy)", "MUT", "OGV2", "Sattelzug", "HeavyTruck", "Refuse truck", "Class 9"],
    &["Motorcycle", "Motor scooter", "Krad", "PTW", "Moped"],
];
const NOT_DRIVEN: [&[&str]; 2] = [
    &["Walk", "On foot", "Bicycle", "zu Fuss", "Bike share", "Skateboard"],
    &["Transit", "Light rail", "Train", "OEV", "Park and ride", "Cable car", "Bus, minibus or coach"],
];
const TOTALS: [&str; 7] = ["Total", "All modes", "All vehicles", "Gesamt", "Sum", "Total trips", "Ensemble"];
const MEASURES: [&str; 6] =
    ["distance", "Car time (min)", "truck %", "Entfernung", "auto_occupancy", "pair_id"];

pub struct Draws(pub u64);

impl Draws {
    pub fn below(&mut self, limit: usize) -> usize {
        self.0 += 1;
        (mix(self.0) % limit as u64) as usize
    }

    fn spelling(&mut self, names: &[&str]) -> String {
        let name = names[self.below(names.len())];
        match self.below(5) {
            _ if name.contains('(') => name.into(),
            0 => name.to_uppercase(),
            1 => name.to_lowercase().replace(' ', "_"),
            _ => name.into(),
        }
    }
}

/// A column or a label, with the role that its author would state, and its figure for each pair and period.
struct Part {
    name: String,
    role: String,
    figures: Vec<[usize; 2]>,
}

struct Drawn {
    files: Files,
    text: String,
    /// By the name of each column or label.
    roles: Vec<(String, String)>,
    /// The vehicles of each period.
    expected: [usize; 2],
}

fn draw(seed: u64) -> Drawn {
    let mut draws = Draws(seed << 20);
    let (layout, periods) = (["wide", "mode", "class"][draws.below(3)], 1 + draws.below(2));
    let part = |names: &[&str], role: &str, draws: &mut Draws| Part {
        name: draws.spelling(names),
        role: role.into(),
        figures: Vec::from_iter(
            PAIRS.map(|_| [0, 1].map(|period| (5 + draws.below(60)) * usize::from(period < periods))),
        ),
    };
    let mut parts = Vec::new();
    for (kind, names) in DRIVEN.iter().enumerate() {
        if kind < 2 || draws.below(2) == 0 {
            parts.push(part(names, "\"vehicles\"", &mut draws));
        }
    }
    let (driven, expected) = (
        parts.len(),
        [0, 1].map(|period| parts.iter().flat_map(|it| &it.figures).map(|it| it[period]).sum()),
    );
    // A class whose name means nothing is of cars, so only modes may be unknown and not driven.
    for names in NOT_DRIVEN.iter().take(if layout == "class" { 0 } else { draws.below(3) }) {
        parts.push(part(names, "\"not driven\"", &mut draws));
    }
    if draws.below(2) == 0 {
        let summed = &parts[..if draws.below(2) == 0 { driven } else { parts.len() }];
        let figures = (0..PAIRS.len())
            .map(|pair| [0, 1].map(|period| summed.iter().map(|it| it.figures[pair][period]).sum()));
        parts.push(Part {
            name: draws.spelling(&TOTALS),
            role: "\"ignored\"".into(),
            figures: figures.collect(),
        });
    }
    if layout == "wide" && draws.below(2) == 0 {
        parts.push(part(&MEASURES, "\"ignored\"", &mut draws));
    }
    (1..parts.len()).for_each(|place| parts.swap(place, draws.below(place + 1)));

    // A whole day may stand beside its periods, as their sum.
    let (names_periods, has_a_day) = (draws.below(2) == 0, periods == 2 && draws.below(3) == 0);
    let day = ["00:00-24:00", "Daily", "06:00-19:00"][draws.below(3)];
    let mut times = Vec::from_iter(
        (0..periods).map(|it| (if names_periods { PERIODS[it].1 } else { PERIODS[it].0 }, it..it + 1)),
    );
    times.extend(has_a_day.then_some((day, 0..2)));
    let volume = ["trips", "Volume", "flow"][draws.below(3)];
    let mut rows = vec![match layout {
        "wide" => ["From", "To", "Period"]
            .into_iter()
            .chain(parts.iter().map(|it| &*it.name))
            .map(String::from)
            .collect(),
        _ => Vec::from(["origin", "destination", "time_period", layout, volume].map(String::from)),
    }];
    for (pair, [from, to]) in PAIRS.into_iter().enumerate() {
        for (time, within) in &times {
            let figure = |part: &Part| part.figures[pair][within.clone()].iter().sum::<usize>().to_string();
            let row = |rest: Vec<String>| [[from, to, time].map(String::from).into(), rest].concat();
            match layout {
                "wide" => rows.push(row(parts.iter().map(figure).collect())),
                _ => rows.extend(parts.iter().map(|part| row(vec![part.name.clone(), figure(part)]))),
            }
        }
    }
    let separator = [";", "\t", ","][draws.below(3)];
    let field = |text: &String| if text.contains(',') { format!("\"{text}\"") } else { text.clone() };
    let text = String::from_iter(
        rows.iter().map(|row| Vec::from_iter(row.iter().map(field)).join(separator) + "\n"),
    );
    let list = "[periods]\nAM = '07:00-08:00'\nPM = '16:00-17:00'\n[[table]]\nfile = 'demand.csv'\n";
    let files = town().with("demand.csv", &text);
    let files = if names_periods { files.with("demand.toml", list) } else { files };
    Drawn { files, text, roles: parts.into_iter().map(|part| (part.name, part.role)).collect(), expected }
}

fn by_period(import: &Import) -> [usize; 2] {
    let early = import.run("").iter().filter(|trip| trip.depart < at("12:00")).count();
    [early, import.summary.trips - early]
}

#[test]
fn a_drawn_table_is_read_rightly_or_refused_with_a_draft_that_works() {
    let first = std::env::var("TIDEWARP_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (mut read, mut refused) = (0, 0);
    for seed in first..first + 200 {
        let Drawn { mut files, text, roles, expected } = draw(seed);
        let import = match files.try_import(&["--rounds", "1"]) {
            Ok(import) => {
                read += 1;
                import
            }
            Err(error) => {
                refused += 1;
                let said = error.to_string();
                let (advice, draft) = said.split_once("\n\n").unwrap_or_else(|| panic!("{seed}: {said}"));
                let start = if advice.contains("put this below") {
                    files.contents("demand.toml").to_vec()
                } else {
                    Vec::new()
                };
                let correct = |line: &str| {
                    let own = roles.iter().find(|(name, _)| {
                        line.starts_with(&format!("\"{name}\" =")) && line.ends_with("CHECK THIS")
                    });
                    own.map_or(format!("{line}\n"), |(name, role)| format!("\"{name}\" = {role}\n"))
                };
                files = files.with("demand.toml", [&start, draft.as_bytes()].concat());
                files
                    .try_import(&["--rounds", "1"])
                    .unwrap_or_else(|error| panic!("{seed}: {text}{said}\n{error}"));
                files = files.with(
                    "demand.toml",
                    [start, String::from_iter(draft.lines().map(correct)).into()].concat(),
                );
                files
                    .try_import(&["--rounds", "1"])
                    .unwrap_or_else(|error| panic!("{seed}: {text}{said}\n{error}"))
            }
        };
        assert_eq!(by_period(&import), expected, "{seed}: {text}{}", import.summary);
        let again = files.with("demand.toml", import.text("reading.toml")).import(&["--rounds", "1"]);
        assert!(again.compiled() == import.compiled(), "{seed}: {}", import.text("reading.toml"));
    }
    assert!(read > 40 && refused > 40, "{read} were read, and {refused} refused");
}
