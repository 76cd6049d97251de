//! What is done to the rules of the road between reading and routing, whatever their format.

use tidewarp_traffic::rules::{Class, Hours, Rulebook, Variation};

use crate::notes::Notes;
use crate::problem::{Place, Result};
use crate::roads::Roads;

pub fn settle(roads: &mut Roads, input: &Place, notes: &mut Notes) -> Result<()> {
    roads.rules.tidy();
    if !roads.rules.are_sound(roads.links.len() as u32) {
        let fix = "check the classes, the tolls, the signal plans and the changes through the day";
        return Err(input.clone().error("a rule of the road has a figure that is out of range", fix));
    }
    let rulebook = Rulebook::new(roads.rules.clone());
    // Landmarks and delays both take a link's free-flow time to be the least of the day.
    for (link, number) in roads.links.iter_mut().zip(0..) {
        let best = rulebook.of(number).best_speed();
        if best > 1.0 {
            link.free_flow_s /= best;
            roads
                .rules
                .variations
                .push(Variation { speed: 1.0 / best, ..Variation::of(number, Hours::ALWAYS) });
        }
    }

    let pays = |id| roads.rules.tolls.iter().any(|toll| toll.classes.has(id));
    let classes = rulebook.rules().classes.iter().zip(0..);
    let unvalued = classes.filter(|&(class, id)| class.value_of_time.is_none() && pays(id));
    let names = Vec::from_iter(unvalued.map(|(class, _)| format!("`{}`", class.name)));
    if !names.is_empty() {
        notes.guess(format!(
            "an hour is worth {} in the tolls' unit to {}, since nothing says (`vot`, in a list of tables)",
            Class::USUAL_VALUE_OF_TIME,
            names.join(", ")
        ));
    }
    Ok(())
}
