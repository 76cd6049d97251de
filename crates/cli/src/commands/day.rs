use std::path::PathBuf;

use clap::{Arg, ArgMatches, value_parser};
use tidewarp::{Exit, Folder, Models, RunOptions, note, say};
use tidewarp_study::{Day, UsualDay};

pub fn arguments() -> Vec<Arg> {
    vec![
        Arg::new("project").long("project").value_name("FILE").value_parser(value_parser!(PathBuf)).help(
            "With a study's folder in place of the scenario: a change to its roads that nobody expects",
        ),
        Arg::new("informed").long("informed").value_name("SHARE").value_parser(super::share).help(
            "With a study's folder: the drivers who hear of delays and may divert, such as 30% [default: 0]",
        ),
    ]
}

/// `None` if it is a plain run.
pub fn run(options: &RunOptions, own: &ArgMatches, models: &Models) -> Option<anyhow::Result<()>> {
    let (project, informed) = (own.get_one::<PathBuf>("project"), own.get_one::<f64>("informed").copied());
    if !options.scenario.is_dir() {
        let problem = "--project and --informed need the folder of a study, which `tidewarp assign` makes";
        return (project.is_some() || informed.is_some()).then(|| Err(Exit::BadInput.because(problem)));
    }
    let drive = || {
        let (study, project) = (Folder::at(&options.scenario), project.map(PathBuf::as_path));
        let mut day =
            Day::of(&study, project, informed.unwrap_or(0.0), &options.set).map_err(Exit::BadInput.mark())?;
        options.launcher.run(std::mem::take(&mut day.scenario), &options.out, models)?;
        let Some(summary) = Folder::at(&options.out).summary()? else { return Ok(()) };
        match &day.usual {
            UsualDay::Study => say(day.closing_report(&summary, None)),
            UsualDay::Itself => say(day.closing_report(&summary, Some(&summary))),
            UsualDay::Driven(scenario) => {
                let out = options.out.join("usual");
                note(format_args!(
                    "The study is no whole day under these rules, so a usual one is driven too"
                ));
                options.launcher.without_report().run((**scenario).clone(), &out, models)?;
                let usual = Folder::at(&out).summary()?;
                usual.map_or(Ok(()), |usual| say(day.closing_report(&summary, Some(&usual))))
            }
        }
    };
    Some(drive())
}
