//! Whether a run goes on, and if not, why.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Address;

/// A reason names at most this many machines.
const NAMED_MACHINES: usize = 16;
const CUT: &str = "...";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Running,
    Finished,
    Stopped { reason: StopReason },
}

impl Outcome {
    /// As users are told it.
    pub fn state_and_reason(&self) -> (&'static str, Option<String>) {
        match self {
            Self::Running => ("running", None),
            Self::Finished => ("finished", None),
            Self::Stopped { reason } => ("stopped", Some(reason.to_string())),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StopReason {
    /// In the user's own words.
    #[error("{0}")]
    Cancelled(String),
    #[error("{0}")]
    BadScenario(String),
    #[error("{0}")]
    ModelFault(String),
    #[error("{0}")]
    NoRoom(String),
    #[error(
        "too few machines: {present} can take part, and {copies} copies are needed{absent}. \
         Bring them back or add others, and resume"
    )]
    TooFewMachines { present: u32, copies: u32, absent: Absent },
    #[error(
        "no copy is left of {what}, last held by {holders}{absent}. \
         Bring a holder back and resume, or resume with --recompute"
    )]
    MissingPieces { what: String, holders: Machines, absent: Absent },
    #[error("no copy is left of the last manifest{absent}. Bring a machine back that has it, and resume")]
    MissingManifest { absent: Absent },
    #[error("the run failed again and again, last because {last}{absent}")]
    RepeatedFailures { last: String, absent: Absent },
    #[error("a different build saved this run; `resume` computes it again up to there, and goes on")]
    OtherBuild,
    #[error("the results that were computed again differ from those that were saved")]
    RecomputationDiffers,
    #[error("{0} coordinators in a row were lost while they took up this run, so it may be what ends them")]
    CoordinatorsLost(u32),
    #[error(
        "too few disks take writes: {present} do, and {copies} copies are needed{absent}. \
         Mend what they report, or delete some runs if they have no room"
    )]
    DisksFull { present: u32, copies: u32, absent: Absent },
    /// It only refuses a submission, and so is never saved.
    #[error(
        "no listed host can take note of the run, so it would be forgotten if etcd were lost{absent}. \
         Bring one back, or list another machine among the hosts"
    )]
    NoHost { absent: Absent },
    #[error("an earlier release left this run unfinished; `resume` goes on with it")]
    Upgraded,
}

impl StopReason {
    /// In bytes. A model's own words may be of any length, and they go into the cluster's record.
    const LONGEST_TEXT: usize = 2000;

    /// Cuts its text down to the longest.
    #[must_use]
    pub fn abridged(mut self) -> Self {
        if let Self::Cancelled(text)
        | Self::BadScenario(text)
        | Self::ModelFault(text)
        | Self::NoRoom(text)
        | Self::MissingPieces { what: text, .. }
        | Self::RepeatedFailures { last: text, .. } = &mut self
            && text.len() > Self::LONGEST_TEXT
        {
            text.truncate(text.floor_char_boundary(Self::LONGEST_TEXT - CUT.len()));
            text.push_str(CUT);
        }
        self
    }

    /// Whether something that was saved is out of reach.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::MissingPieces { .. } | Self::MissingManifest { .. })
    }
}

/// A list of machines that is cut short if it is long, since reasons go into the cluster's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machines {
    named: Vec<Address>,
    others: u32,
}

impl Machines {
    /// The first few.
    pub fn named(&self) -> &[Address] {
        &self.named
    }
}

impl FromIterator<Address> for Machines {
    fn from_iter<I: IntoIterator<Item = Address>>(machines: I) -> Self {
        let mut machines = machines.into_iter().fuse();
        Self { named: machines.by_ref().take(NAMED_MACHINES).collect(), others: machines.count() as u32 }
    }
}

impl fmt::Display for Machines {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.named.join(", "))?;
        match self.others {
            0 => Ok(()),

            others => write!(formatter, " and {others} more"),
        }
    }
}

/// The machines that cannot take part. It is shown as a clause, or as nothing if there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absent(pub Machines);

impl fmt::Display for Absent {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.0.named.is_empty() { Ok(()) } else { write!(formatter, "; machines missing: {}", self.0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_text_is_cut_between_letters() {
        let cut = |letters| StopReason::ModelFault("é".repeat(letters)).abridged().to_string();
        assert_eq!([cut(1000), cut(1001)], ["é".repeat(1000), "é".repeat(998) + "..."]);
    }
}
