use std::path::PathBuf;

use clap::{Arg, ArgMatches, value_parser};
use tidewarp::{Exit, Folder, Models, RunOptions, Scenario, note, say};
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
        let (out, quiet) = (Folder::at(&options.out), options.launcher.without_report());
        let usual = out.within("usual");
        // A folder that holds a run is about to be refused.
        if let (Some(scenario), false) = (&day.surveyed, out.has(Folder::REQUEST)?) {
            models.check(&day.scenario)?;
            // An earlier try may have been stopped after it.
            if !has_finished(&usual, scenario, models) {
                note(format_args!("News is what differs from a usual day, so that is driven first"));
                quiet.run(scenario.clone(), usual.path(), models)?;
            }
            day.take_surveys(&usual)?;
        }
        options.launcher.run(std::mem::take(&mut day.scenario), &options.out, models)?;
        let Some(summary) = out.summary()? else { return Ok(()) };
        match &day.usual {
            UsualDay::Study => say(day.closing_report(&summary, None)),
            UsualDay::Itself => say(day.closing_report(&summary, Some(&summary))),
            UsualDay::Driven(scenario) => {
                if day.surveyed.is_none() {
                    note(format_args!(
                        "The study is no whole day under these rules, so a usual one is driven too"
                    ));
                    quiet.run((**scenario).clone(), usual.path(), models)?;
                }
                usual.summary()?.map_or(Ok(()), |usual| say(day.closing_report(&summary, Some(&usual))))
            }
        }
    };
    Some(drive())
}

fn has_finished(folder: &Folder, scenario: &Scenario, models: &Models) -> bool {
    let (Ok(run), Ok(Some(summary))) = (models.open_run(folder), folder.summary()) else { return false };
    summary.is_complete(&run.spec)
        && run.scenario.overrides.starts_with(&scenario.overrides)
        && (&run.scenario.text, &run.scenario.files) == (&scenario.text, &scenario.files)
}
