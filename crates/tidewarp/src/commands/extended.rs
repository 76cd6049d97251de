//! A command's options, with those that the program adds to them.

use std::marker::PhantomData;

use clap::{Arg, ArgMatches, Args, FromArgMatches};

use crate::Commands;

pub trait Extensible: Args {
    fn own_arguments<C: Commands>() -> Vec<Arg>;
}

pub struct Extended<O, C> {
    pub options: O,
    pub own: ArgMatches,
    program: PhantomData<C>,
}

impl<O: Extensible, C: Commands> Extended<O, C> {
    /// The first of the program's own options that was given.
    pub fn first_own(&self) -> Option<Arg> {
        O::own_arguments::<C>().into_iter().find(|option| self.own.contains_id(option.get_id().as_str()))
    }
}

impl<O: Extensible, C> FromArgMatches for Extended<O, C> {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self { options: O::from_arg_matches(matches)?, own: matches.clone(), program: PhantomData })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
}

impl<O: Extensible, C: Commands> Args for Extended<O, C> {
    fn augment_args(command: clap::Command) -> clap::Command {
        O::augment_args(command.args(O::own_arguments::<C>()))
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Self::augment_args(command)
    }
}
