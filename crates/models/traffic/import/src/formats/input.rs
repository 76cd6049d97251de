//! Finding input files, and reading them as text whether they are that, compressed, or Parquet.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use encoding_rs::UTF_8;
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;

use super::table::ParquetText;
use crate::notes::{Notes, file_name};
use crate::problem::{InputError, Located, Place, Result};

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const PARQUET_MAGIC: &[u8] = b"PAR1\x15";
/// A small gzipped file can hold a line, or a quotation of many lines, that fills any memory.
const MOST_HELD_BYTES: u64 = 512 << 20;
const FIELD_BYTES: usize = 16;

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

/// A file's name in lower case, without `.gz` or `.zst`.
pub fn plain_name(path: &Path) -> String {
    file_name(path).to_lowercase().trim_end_matches(".gz").trim_end_matches(".zst").into()
}

pub enum Source {
    File(PathBuf),
    /// What a file of this name held.
    Memory(PathBuf, Bytes),
}

impl Source {
    pub fn path(&self) -> &Path {
        let (Self::File(path) | Self::Memory(path, _)) = self;
        path
    }

    pub fn open(&self) -> Result<Input> {
        match self {
            Self::File(path) => Input::open(path),
            Self::Memory(path, bytes) => Input::new(path, Ok(Cursor::new(bytes.clone()))),
        }
    }

    /// A pipe cannot.
    pub fn can_be_read_again(&self) -> bool {
        matches!(self, Self::Memory(..)) || self.path().is_file()
    }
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
    /// Whether its lines will be split into fields, each of which takes memory however short it is.
    has_fields: bool,
}

impl Input {
    pub fn open(path: &Path) -> Result<Self> {
        Self::new(path, File::open(path))
    }

    fn new(path: &Path, bytes: io::Result<impl Read + 'static>) -> Result<Self> {
        let unpack = || -> io::Result<Box<dyn Read>> {
            let mut file = BufReader::new(bytes?);
            if file.fill_buf()?.starts_with(PARQUET_MAGIC) {
                return Ok(Box::new(ParquetText::new(file)?));
            }
            if file.fill_buf()?.starts_with(&GZIP_MAGIC) {
                return Ok(Box::new(MultiGzDecoder::new(file)));
            }
            if file.fill_buf()?.starts_with(&ZSTD_MAGIC) {
                return Ok(Box::new(zstd::Decoder::with_buffer(file)?));
            }
            Ok(Box::new(file))
        };
        let bytes = unpack().map_err(|error| Place::whole(path).error(error, "check the file's name"))?;
        let text = DecodeReaderBytesBuilder::new()
            .encoding(Some(UTF_8))
            .bom_override(true)
            .strip_bom(true)
            .build(bytes);
        let source = Box::new(BufReader::new(text));
        Ok(Self {
            path: path.into(),
            source,
            text: String::new(),
            consumed: 0,
            line: 0,
            held_bytes: 0,
            has_fields: false,
        })
    }

    pub fn with_fields(self) -> Self {
        Self { has_fields: true, ..self }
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

    pub fn line(&self) -> u64 {
        self.line.max(1)
    }

    /// The line, with its end.
    pub fn take_line(&mut self) -> String {
        std::mem::take(&mut self.text)
    }

    pub fn unreadable(&self, error: impl ToString) -> InputError {
        self.error(error, "the file is damaged or cut short: export or copy it again")
    }

    fn read_next_line(&mut self) -> io::Result<()> {
        let mut bytes = std::mem::take(&mut self.text).into_bytes();
        bytes.clear();
        self.consumed = 0;
        let mut has_ended = false;
        while !has_ended {
            let rest = self.source.fill_buf()?;
            let length;
            (length, has_ended) = match memchr::memchr2(b'\n', b'\r', rest) {
                _ if bytes.ends_with(b"\r") => (usize::from(rest.starts_with(b"\n")), true),
                Some(end) => (end + 1, rest[end] == b'\n'),
                None => (rest.len(), rest.is_empty()),
            };
            self.line += u64::from(bytes.is_empty() && length > 0);
            bytes.extend_from_slice(&rest[..length]);
            let fields = if self.has_fields {
                rest[..length].iter().filter(|byte| matches!(byte, b',' | b';' | b'|' | b'\t' | b' ')).count()
            } else {
                0
            };
            self.source.consume(length);
            self.held_bytes += (length + fields * FIELD_BYTES) as u64;
            if self.held_bytes >= MOST_HELD_BYTES {
                let problem = format!("a line, row or element takes more than {} MiB", MOST_HELD_BYTES >> 20);
                return Err(io::Error::other(problem));
            }
        }
        self.text = String::from_utf8(bytes).map_err(io::Error::other)?;
        Ok(())
    }
}

impl Located for Input {
    fn place(&self) -> Place {
        Place::line(&self.path, self.line())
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
