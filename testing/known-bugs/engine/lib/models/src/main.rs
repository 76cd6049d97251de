mod chores;
mod routers;
mod tanks;

fn main() -> std::process::ExitCode {
    tidewarp::Models::default()
        .with::<chores::Chores>()
        .with::<routers::Routers>()
        .with::<tanks::Tanks>()
        .main()
}
