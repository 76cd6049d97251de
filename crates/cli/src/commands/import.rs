use tidewarp::Exit;
pub use tidewarp_import::Options;

pub fn import(options: &Options) -> anyhow::Result<()> {
    let summary = tidewarp_import::import(options).map_err(Exit::BadInput.mark())?;
    println!("{summary}");
    println!("Next: tidewarp run {} --out {}", summary.scenario.display(), options.out.join("run").display());
    Ok(())
}
