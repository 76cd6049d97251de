use std::process::ExitCode;

fn main() -> ExitCode {
    tidewarp::Models::default()
        .with::<tidewarp_phold::Phold>()
        .with::<tidewarp_traffic::SyntheticTraffic>()
        .with::<tidewarp_import::ImportedTraffic>()
        .main()
}
