//! A program: its models, and the command line that serves them.

use std::ops::Deref;
use std::process::ExitCode;

use clap::Parser;
use tidewarp_model::Model;
use tidewarp_run::hooks::{Hooks, NoHooks};
use tidewarp_run::{ModelSet, exit};

use crate::commands::CommandLine;
use crate::own_commands::{Commands, NoCommands};

/// A program's models. A scenario goes to the first that accepts it.
#[derive(Clone, Default)]
pub struct Models(pub(crate) ModelSet);

impl Models {
    /// Adds a model.
    #[must_use]
    pub fn with<M: Model>(self) -> Self {
        self.with_hooks::<M>(&NoHooks)
    }

    /// Adds a model that has label files, warnings or a report of its own.
    #[must_use]
    pub fn with_hooks<M: Model>(self, hooks: &'static dyn Hooks) -> Self {
        Self(self.0.with_hooks::<M>(hooks))
    }

    /// Carries out the program's command line.
    pub fn main(self) -> ExitCode {
        self.main_with::<NoCommands>()
    }

    /// Carries out the program's command line, which also has the subcommands `C`.
    pub fn main_with<C: Commands>(self) -> ExitCode {
        exit::conclude(CommandLine::<C>::parse().carry_out(self))
    }
}

impl Deref for Models {
    type Target = ModelSet;

    fn deref(&self) -> &ModelSet {
        &self.0
    }
}
