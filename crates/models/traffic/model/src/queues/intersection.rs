//! An intersection during one event: its roads, and typed access to its cells and queues.

use bytemuck::{cast, cast_mut};
use tidewarp_model::{Context, Time};

use super::Traffic;
use super::constants::{Approach, Exit, IncidentList};
use super::event::Message;
use super::memory::{Head, Outflow, Space};
use crate::{Incident, Network};

/// Queues are numbered with the approaches first. Then comes one for each exit, of trips that start here.
pub struct Intersection<'a, 'b, N: Network> {
    pub model: &'a Traffic<N>,
    pub lp: &'a mut Context<'b, Traffic<N>>,
    pub approaches: &'b [Approach],
    pub exits: &'b [Exit],
}

impl<'a, 'b, N: Network> Intersection<'a, 'b, N> {
    #[inline]
    pub fn new(model: &'a Traffic<N>, lp: &'a mut Context<'b, Traffic<N>>) -> Self {
        let (approaches, exits) = lp.constants.links_at(lp.id());
        Self { model, lp, approaches, exits }
    }

    #[inline]
    pub fn now(&self) -> Time {
        self.lp.now()
    }

    #[inline]
    pub fn approach(&self, approach: u16) -> &'b Approach {
        &self.approaches[usize::from(approach)]
    }

    #[inline]
    pub fn exit(&self, exit: u16) -> &'b Exit {
        &self.exits[usize::from(exit)]
    }

    #[inline]
    pub fn incidents(&self, list: IncidentList) -> &'b [Incident] {
        self.lp.constants.incidents(list)
    }

    #[inline]
    pub fn origin_queue(&self, exit: u16) -> u16 {
        self.approaches.len() as u16 + exit
    }

    pub fn remind_at(&mut self, time: Time, message: Message<N::Route>) {
        self.lp.send(self.lp.id(), time - self.now(), message.pack());
    }

    #[inline]
    pub fn outflow(&self, approach: u16) -> Outflow {
        cast(self.lp.cells()[usize::from(approach)])
    }

    #[inline]
    pub fn outflow_mut(&mut self, approach: u16) -> &mut Outflow {
        cast_mut(self.lp.cell_mut(approach.into()))
    }

    #[inline]
    pub fn space(&self, exit: u16) -> Space {
        cast(self.lp.cells()[self.approaches.len() + usize::from(exit)])
    }

    #[inline]
    pub fn space_mut(&mut self, exit: u16) -> &mut Space {
        cast_mut(self.lp.cell_mut(self.approaches.len() + usize::from(exit)))
    }

    pub fn head(&self, approach: u16) -> Head {
        cast(self.lp.cells()[self.head_cell(approach)])
    }

    pub fn head_mut(&mut self, approach: u16) -> &mut Head {
        cast_mut(self.lp.cell_mut(self.head_cell(approach)))
    }

    fn head_cell(&self, approach: u16) -> usize {
        self.approaches.len() + self.exits.len() + usize::from(approach)
    }

    #[inline]
    pub fn has_room(&self, exit: u16) -> bool {
        self.space(exit).taken < self.exit(exit).storage
    }
}
