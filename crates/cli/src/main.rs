//! The `tidewarp` program: the library's command line, with PHOLD and road traffic.

mod commands;
mod traffic;

use std::process::ExitCode;

use tidewarp_assign::{
    Admission, Audit, ChoosingLoading, Contraction, Cordon, DayLoading, FirstPlans, Jams, Loading,
    Replanning, Response, Stretch,
};
use tidewarp_import::Imported;
use tidewarp_traffic::City;
use traffic::{PlanningHooks, TrafficHooks};

fn main() -> ExitCode {
    tidewarp::Models::default()
        .with::<tidewarp_phold::Phold>()
        // The runs of a study come first, since the plain models would take their scenarios too.
        .with::<Stretch<City>>()
        .with::<Stretch<Imported>>()
        .with_hooks::<FirstPlans<City>>(&PlanningHooks)
        .with_hooks::<FirstPlans<Imported>>(&PlanningHooks)
        .with_hooks::<Contraction<City>>(&PlanningHooks)
        .with_hooks::<Contraction<Imported>>(&PlanningHooks)
        .with_hooks::<Cordon<City>>(&PlanningHooks)
        .with_hooks::<Cordon<Imported>>(&PlanningHooks)
        .with::<Jams<City>>()
        .with::<Jams<Imported>>()
        .with::<Audit<City>>()
        .with::<Audit<Imported>>()
        .with_hooks::<Replanning<City>>(&PlanningHooks)
        .with_hooks::<Replanning<Imported>>(&PlanningHooks)
        .with::<Response<City>>()
        .with::<Response<Imported>>()
        .with_hooks::<Admission<City>>(&PlanningHooks)
        .with_hooks::<Admission<Imported>>(&PlanningHooks)
        .with_hooks::<tidewarp_assign::BareLoading>(&TrafficHooks)
        .with_hooks::<ChoosingLoading<City>>(&TrafficHooks)
        .with_hooks::<ChoosingLoading<Imported>>(&TrafficHooks)
        .with_hooks::<DayLoading<City>>(&TrafficHooks)
        .with_hooks::<DayLoading<Imported>>(&TrafficHooks)
        .with_hooks::<Loading<City>>(&TrafficHooks)
        .with_hooks::<Loading<Imported>>(&TrafficHooks)
        .with_hooks::<tidewarp_traffic::SyntheticTraffic>(&TrafficHooks)
        .with_hooks::<tidewarp_import::ImportedTraffic>(&TrafficHooks)
        .main_with::<commands::TrafficCommand>()
}
