//! All that one agent was given in a simulation, so that it can be given again with one message changed.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_agent::{Agent, AgentInput, AgentOutput, Saved};
use tidewarp_kernel::{Catalog, Simulation};
use tidewarp_messages::{AgentConfig, Message};

use crate::disk::FakeDisk;

/// A changed message has this many steps in which to do harm.
const AFTERMATH: usize = 300;

pub struct Recording {
    pub(crate) config: AgentConfig,
    pub(crate) disk: Saved,
    pub(crate) simulation: Arc<dyn Simulation>,
    /// `None` is a tick.
    pub(crate) steps: Vec<(Duration, Option<AgentInput>)>,
}

impl Recording {
    /// Each message, after its position among the steps.
    pub fn messages(&self) -> impl Iterator<Item = (usize, &Message)> {
        self.steps.iter().enumerate().filter_map(|(position, (_, input))| match input {
            Some(AgentInput::Message { message, .. }) => Some((position, message)),
            _ => None,
        })
    }

    /// Replays it unchanged to a new agent, whose outputs are dropped.
    pub fn replay(&self) {
        let mut agent = Agent::new(self.config.clone(), self.disk.clone(), Duration::ZERO);
        for (now, input) in &self.steps {
            match input.clone() {
                Some(input) => agent.handle(*now, input),
                None => agent.tick(*now),
            }
            while agent.poll_output().is_some() {}
        }
        crate::logs::take();
    }

    /// Replays it to a new agent, with this in place of the message at a position. Says whether there was one.
    ///
    /// The tasks that follow are run, but the agent is given the recorded results, since the disk is not the same.
    /// Only the plans that it asks for afterwards are its own: a recorded one may be for workers that the changed epoch has not.
    pub fn replay_with(&self, position: usize, message: Message) -> bool {
        let Some((_, Some(AgentInput::Message { from, .. }))) = self.steps.get(position) else {
            return false;
        };
        let mut changed = Some(AgentInput::Message { from: from.clone(), message });
        let mut agent = Agent::new(self.config.clone(), self.disk.clone(), Duration::ZERO);
        let (disk, simulation) = (FakeDisk::default(), self.simulation.clone());
        let catalog: Catalog = Arc::new(move |_| Ok(simulation.clone()));
        let mut earlier_plans_due = 0;
        for (step, (now, input)) in self.steps.iter().enumerate().take(position + AFTERMATH) {
            match changed.take_if(|_| step == position).or_else(|| input.clone()) {
                Some(AgentInput::TaskDone(result)) if result.is_plan() => {
                    if earlier_plans_due > 0 {
                        earlier_plans_due -= 1;
                        agent.handle(*now, AgentInput::TaskDone(result));
                    }
                }
                Some(input) => agent.handle(*now, input),
                None => agent.tick(*now),
            }
            while let Some(output) = agent.poll_output() {
                let AgentOutput::BlockingTask(task) = output else { continue };
                if changed.is_some() {
                    earlier_plans_due += u32::from(task.is_plan());
                } else {
                    let result = task.run(*now, &disk, &catalog);
                    if result.is_plan() {
                        agent.handle(*now, AgentInput::TaskDone(result));
                    }
                }
            }
        }
        crate::logs::take();
        true
    }
}
