//! What a stop leaves of the skims, so that short nights add up to them.
//!
//! It is the two files as far as they had come, and the rows that had been found beyond that. Nothing is kept unless a stop comes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewarp_results::Writer;

use super::skims::Cell;

const FOLDER: &str = "unfinished-skims";
/// In the order in which they are written, so that neither of the first two is ever behind the last.
const FILES: [&str; 3] = ["unfinished-skims/matrices", "unfinished-skims/table", "unfinished-skims/progress"];

#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    /// Tells what they are the skims of.
    subject: String,
    /// How many both files have.
    pub blocks: usize,
    /// Those of the next few, by the places of their block among those and of their origin in it.
    pub rows: BTreeMap<(usize, usize), Vec<Cell>>,
}

impl Progress {
    /// That which an earlier command left, if it is intact and has the same subject. Anything else is removed.
    pub fn take_up(folder: &Writer, subject: String) -> Result<Self> {
        let subject = format!("{subject} {}", env!("CARGO_PKG_VERSION"));
        let is_intact = FILES.iter().all(|name| folder.is_proved(name.as_ref()).unwrap_or(false));
        let saved = is_intact.then(|| folder.read(FILES[2])).transpose()?.flatten();
        match saved.and_then(|bytes| postcard::from_bytes::<Self>(&bytes).ok()) {
            Some(saved) if saved.subject == subject => Ok(saved),
            _ => Self::remove_from(folder).map(|()| Self { subject, ..Self::default() }),
        }
    }

    /// Where the OMX file and the Parquet file with those blocks are.
    pub fn files(folder: &Writer) -> [PathBuf; 2] {
        [FILES[0], FILES[1]].map(|name| folder.place(name))
    }

    /// The drafts are of those two, and are closed.
    pub fn keep(&self, folder: &Writer, drafts: [&Path; 2]) -> Result<()> {
        drafts.iter().zip(FILES).try_for_each(|(draft, name)| folder.publish_draft(draft, name))?;
        Ok(folder.write(FILES[2], &postcard::to_stdvec(self)?)?)
    }

    pub fn remove_from(folder: &Writer) -> Result<()> {
        Ok(folder.remove_tables(FOLDER)?)
    }
}
