//! What is done to the rules of the road between reading and routing, whatever their format.

use tidewarp_traffic::rules::{Class, Hours, Rulebook, Variation};

use crate::free_modes;
use crate::money::weigh_tolls;
use crate::notes::Notes;
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::roads::Roads;

pub fn settle(roads: &mut Roads, options: &Options, notes: &mut Notes) -> Result<()> {
    let (input, vot) = (&Place::whole(&options.path), options.vot);
    roads.rules.tidy();
    free_modes::settle(&mut roads.rules, options.free_modes, input, notes)?;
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

    if let Some(value) = vot {
        if roads.rules.classes.is_empty() {
            roads.rules.classes.push(Class::named("car"));
        }
        if roads.rules.classes.iter().all(|class| class.value_of_time.is_some()) {
            return Err(input
                .clone()
                .error("--vot would have no effect, since every class has its own", "leave it out"));
        }
        roads.rules.classes.iter_mut().for_each(|class| _ = class.value_of_time.get_or_insert(value));
    }
    let guess = weigh_tolls(&roads.rules, roads.currency.as_deref());
    guess
        .map_err(|(problem, fix)| input.clone().error(problem, fix))?
        .into_iter()
        .for_each(|it| notes.guess(it));
    Ok(())
}
