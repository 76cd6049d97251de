//! Finding input files, and reading them as text whether or not they are gzipped.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use flate2::bufread::MultiGzDecoder;

use crate::notes::{Notes, file_name};
use crate::problem::{InputError, Located, Place, Result};

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
/// A small gzipped file can hold a line, or a quotation of many lines, that fills any memory.
const MOST_HELD_BYTES: u64 = 512 << 20;

/// The files of the folder being imported.
pub struct Folder {
    pub path: PathBuf,
    files: Vec<PathBuf>,
    pub subfolders: Vec<PathBuf>,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self> {
        let entries = fs::read_dir(path)
            .map_err(|error| Place::whole(path).error(error, "give the folder that holds the files"))?;
        let mut files: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
        files.sort();
        let subfolders = files.extract_if(.., |path| path.is_dir()).collect();
        // A link that leads nowhere is kept, so that it is missed aloud.
        files.retain(|file| file.is_file() || !file.exists());
        Ok(Self { path: path.into(), files, subfolders })
    }

    /// The folder that a file is in.
    pub fn around(file: &Path) -> Result<Self> {
        Self::open(file.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new(".")))
    }

    /// The files whose names, in lower case and without `.gz`, pass the test.
    pub fn named(&self, test: impl Fn(&str) -> bool) -> Vec<PathBuf> {
        self.files.iter().filter(|file| test(plain_name(file).as_str())).cloned().collect()
    }

    /// The file that the user means by a path, which is from this folder or from the working directory.
    pub fn find(&self, path: &Path) -> PathBuf {
        let is_from_here = path.starts_with(".") && path.is_file();
        Some(self.path.join(path)).filter(|within| within.is_file() && !is_from_here).unwrap_or(path.into())
    }

    /// Settles on a file: the user's choice, as a path or a name in this folder, or else the first candidate.
    pub fn choose(
        &self,
        choice: Option<&Path>,
        candidates: Vec<PathBuf>,
        wanted: &str,
        option: &str,
        notes: &mut Notes,
    ) -> Result<PathBuf> {
        if let (None, [first, _, ..]) = (choice, &candidates[..]) {
            let first = file_name(first);
            notes.guess(format!("of several files that may be {wanted}, only {first} was read ({option})"));
        }
        let chosen = match choice {
            Some(path) => {
                let places = [self.path.join(path), path.into()];
                if places.iter().all(|place| place.is_file()) && !is_same_file(&places[0], &places[1]) {
                    let which = if self.find(path) == path {
                        "the working directory"
                    } else {
                        "the network's folder"
                    };
                    notes.guess(format!(
                        "{} is read from {which}, although that path leads to a file from both the working directory \
                         and the network's folder ({option}, with an absolute path)",
                        path.display()
                    ));
                }
                self.find(path)
            }
            None => candidates.into_iter().next().ok_or_else(|| {
                let fix = format!("add the file, or name it with {option}");
                Place::whole(&self.path).error(format!("found no {wanted}"), fix)
            })?,
        };
        notes.mark_read(&chosen);
        Ok(chosen)
    }
}

pub fn is_same_file(one: &Path, other: &Path) -> bool {
    one.canonicalize().is_ok_and(|one| other.canonicalize().is_ok_and(|other| one == other))
}

/// A file's name in lower case, without `.gz`.
pub fn plain_name(path: &Path) -> String {
    file_name(path).to_lowercase().trim_end_matches(".gz").into()
}

/// A text file that yields UTF-8 and buffers one line at a time, so it always knows the line.
pub struct Input {
    path: PathBuf,
    source: Box<dyn BufRead>,
    text: String,
    consumed: usize,
    line: u64,
    /// Since the reader last let go of what it had read.
    held_bytes: u64,
}

impl Input {
    pub fn open(path: &Path) -> Result<Self> {
        let open = || -> io::Result<Box<dyn BufRead>> {
            let mut file = BufReader::new(File::open(path)?);
            if file.fill_buf()?.starts_with(&GZIP_MAGIC) {
                return Ok(Box::new(BufReader::new(MultiGzDecoder::new(file))));
            }
            Ok(Box::new(file))
        };
        let source = open().map_err(|error| Place::whole(path).error(error, "check the file's name"))?;
        Ok(Self { path: path.into(), source, text: String::new(), consumed: 0, line: 0, held_bytes: 0 })
    }

    /// Moves to the next line, and says whether there was one.
    pub fn advance(&mut self) -> Result<bool> {
        self.read_next_line().map_err(|error| self.unreadable(error))?;
        Ok(!self.text.is_empty())
    }

    /// A row or an element is done with. Until then, all its lines count as one.
    pub fn release(&mut self) {
        self.held_bytes = 0;
    }

    pub fn text(&self) -> &str {
        self.text.trim()
    }

    pub fn unreadable(&self, error: impl ToString) -> InputError {
        self.error(error, "the file is damaged or cut short: export or copy it again")
    }

    fn read_next_line(&mut self) -> io::Result<()> {
        let mut bytes = std::mem::take(&mut self.text).into_bytes();
        bytes.clear();
        self.consumed = 0;
        let length =
            self.source.by_ref().take(MOST_HELD_BYTES - self.held_bytes).read_until(b'\n', &mut bytes)?;
        self.line += u64::from(length > 0);
        self.held_bytes += length as u64;
        if self.held_bytes == MOST_HELD_BYTES {
            let problem = format!("a line, row or element has not ended after {} MiB", MOST_HELD_BYTES >> 20);
            return Err(io::Error::other(problem));
        }
        // Text that is not UTF-8 is nearly always Latin-1, from an old tool or a spreadsheet.
        self.text = String::from_utf8(bytes)
            .unwrap_or_else(|error| error.as_bytes().iter().copied().map(char::from).collect());
        if self.text.starts_with('\u{feff}') {
            self.text.remove(0);
        }
        Ok(())
    }
}

impl Located for Input {
    fn place(&self) -> Place {
        Place::line(&self.path, self.line.max(1))
    }
}

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(buffer)?;
        self.consume(count);
        Ok(count)
    }
}

impl BufRead for Input {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.consumed == self.text.len() {
            self.read_next_line()?;
        }
        Ok(&self.text.as_bytes()[self.consumed..])
    }

    fn consume(&mut self, count: usize) {
        self.consumed += count;
    }
}
