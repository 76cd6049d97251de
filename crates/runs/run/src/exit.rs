//! Exit codes. An error exits with 1 unless it is marked with another.

use std::error::Error;
use std::fmt;
use std::io::{self, ErrorKind};
use std::process::ExitCode;

/// Why a command failed, as its exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// Nothing was started.
    BadInput = 2,
    /// The run stopped and said why.
    Stopped = 3,
    /// `verify` found a difference.
    Different = 4,
    /// With `--require-settled`: there is an answer, but it has not settled.
    Unsettled = 5,
}

impl Exit {
    /// Marks an error with this code, as in `.map_err(Exit::BadInput.mark())`.
    pub fn mark<E: Into<anyhow::Error>>(self) -> impl Fn(E) -> anyhow::Error {
        move |error| self.because(format!("{:#}", error.into()))
    }

    /// The code that an error is marked with.
    pub fn of(error: &anyhow::Error) -> Option<Self> {
        error.downcast_ref().map(|Marked(exit, _)| *exit)
    }

    /// Marks an error as a stop if it comes of a disk with no room, since `resume` can carry on from there.
    pub fn stop_if_full(error: anyhow::Error) -> anyhow::Error {
        let is_full = |cause: &(dyn Error + 'static)| {
            let cause = match cause.downcast_ref() {
                Some(tidewarp_results::Error::File { cause, .. }) => Some(cause),
                _ => cause.downcast_ref::<io::Error>(),
            };
            let full = [ErrorKind::StorageFull, ErrorKind::QuotaExceeded, ErrorKind::FileTooLarge];
            cause.is_some_and(|cause| full.contains(&cause.kind()))
        };
        if Self::of(&error).is_none() && error.chain().any(is_full) {
            Self::Stopped.mark()(error)
        } else {
            error
        }
    }

    /// Makes an error with this code.
    pub fn because(self, message: impl Into<String>) -> anyhow::Error {
        Marked(self, message.into()).into()
    }
}

/// Gives an error of the client its exit code.
pub fn from_client(error: tidewarp_client::Error) -> anyhow::Error {
    use tidewarp_client::Error::{Local, NotFound, Refused, Stopped, Unanswered};
    match error {
        Refused(message) | NotFound(message) => Exit::BadInput.because(message),
        Stopped(message) | Unanswered(message) => Exit::Stopped.because(message),
        Local(_) => error.into(),
    }
}

#[derive(Debug)]
struct Marked(Exit, String);

impl fmt::Display for Marked {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.1)
    }
}

impl Error for Marked {}

/// Prints the error, if there is one.
pub fn conclude(result: anyhow::Result<()>) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    let exit = Exit::of(&error);
    let heading = match exit {
        Some(Exit::Stopped) => "stopped",
        Some(Exit::Different) => "different",
        Some(Exit::Unsettled) => "unsettled",
        Some(Exit::BadInput) | None => "error",
    };
    crate::progress::note(format_args!("{heading}: {error:#}"));
    exit.map_or(ExitCode::FAILURE, |exit| ExitCode::from(exit as u8))
}
