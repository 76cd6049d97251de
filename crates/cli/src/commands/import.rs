use tidewarp::{Exit, say};
pub use tidewarp_import::Options;

pub fn import(options: &Options) -> anyhow::Result<()> {
    let summary = tidewarp_import::import(options).map_err(Exit::BadInput.mark())?;
    let (scenario, out) = (summary.scenario.display(), options.out.join("run"));
    say(format_args!("{summary}\nNext: tidewarp run {scenario} --out {}", out.display()))
}
