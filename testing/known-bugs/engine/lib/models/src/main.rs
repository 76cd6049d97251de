mod chores;
mod routers;
mod soup;
mod tanks;

fn main() -> std::process::ExitCode {
    tidewarp::Models::default()
        .with::<chores::Chores>()
        .with::<routers::Routers>()
        .with::<soup::Soup<soup::Plain>>()
        .with::<soup::Soup<soup::Odd>>()
        .with::<soup::Soup<soup::Wide>>()
        .with::<tanks::Tanks>()
        .main()
}
