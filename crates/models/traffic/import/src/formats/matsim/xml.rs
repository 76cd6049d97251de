//! An XML file as a stream of tags, so that a population of any size is read in little memory.

use std::collections::HashMap;
use std::path::Path;

use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion};
use tidewarp_model::Time;

use crate::formats::input::Input;
use crate::problem::{InputError, Located, Place, Result};
use crate::units::parse_time;

const WELL_FORMED: &str = "make the file well-formed XML";
/// No path is longer. Long entities would let a small file fill the memory.
const LONGEST_ENTITY: usize = 256;

pub enum Tag {
    Open(String),
    Close(String),
}

pub struct Xml {
    reader: Reader<Input>,
    buffer: Vec<u8>,
    depth: usize,
    /// Of the element that opened last.
    attributes: Vec<(String, String)>,
    /// Since the element that opened last.
    text: String,
    /// Those that the file declares, as configurations do for their folders.
    entities: HashMap<String, String>,
}

impl Xml {
    pub fn open(path: &Path) -> Result<Self> {
        let mut reader = Reader::from_reader(Input::open(path)?);
        reader.config_mut().expand_empty_elements = true;
        Ok(Self {
            reader,
            buffer: Vec::new(),
            depth: 0,
            attributes: Vec::new(),
            text: String::new(),
            entities: HashMap::new(),
        })
    }

    /// Just inside the outermost element, which must have this name.
    pub fn within(path: &Path, root: &str) -> Result<Self> {
        let mut xml = Self::open(path)?;
        match xml.next_tag()? {
            Some(Tag::Open(name)) if name.eq_ignore_ascii_case(root) => Ok(xml),
            _ => Err(xml.error(
                format!("the file holds no <{root}>"),
                "name the right file, or export or copy it again",
            )),
        }
    }

    /// The name of a file's outermost element, if it is XML.
    pub fn root(path: &Path) -> Option<String> {
        match Self::open(path).ok()?.next_tag() {
            Ok(Some(Tag::Open(name))) => Some(name),
            _ => None,
        }
    }

    pub fn next_tag(&mut self) -> Result<Option<Tag>> {
        loop {
            self.buffer.clear();
            let event = self.reader.read_event_into(&mut self.buffer);
            let malformed = |error: quick_xml::Error| malformed(self.reader.get_ref(), error);
            match event.map_err(malformed)? {
                Event::Start(start) => {
                    self.attributes = attributes(&start, &self.entities).map_err(malformed)?;
                    self.text.clear();
                    self.reader.get_mut().release();
                    self.depth += 1;
                    return Ok(Some(Tag::Open(start.name().as_ref().into())));
                }
                Event::End(end) => {
                    self.depth = self.depth.saturating_sub(1);
                    return Ok(Some(Tag::Close(end.name().as_ref().into())));
                }
                Event::Text(text) => self.text += &text.xml10_content(),
                Event::CData(text) => self.text += &text.xml10_content(),
                Event::GeneralRef(name) => match name.resolve_char_ref().map_err(malformed)? {
                    Some(letter) => self.text.push(letter),
                    None => {
                        let name = name.xml10_content();
                        let unknown = || {
                            self.reader.get_ref().error(format!("`&{name};` is not declared"), WELL_FORMED)
                        };
                        self.text += entity(&name, &self.entities).ok_or_else(unknown)?;
                    }
                },
                Event::DocType(text) => self.entities = declared_entities(&text.xml10_content()),
                Event::Eof if self.depth == 0 => return Ok(None),
                Event::Eof => {
                    return Err(self.reader.get_ref().unreadable("the file ends inside an element"));
                }
                _ => {}
            }
        }
    }

    pub fn text(&self) -> &str {
        self.text.trim()
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.attributes.iter().find(|(key, _)| key == name).map(|(_, value)| value.as_str())
    }

    pub fn required(&self, name: &str) -> Result<&str> {
        self.get(name).ok_or_else(|| self.error(format!("{name} is missing"), format!("add {name}=\"...\"")))
    }

    pub fn required_amount(&self, name: &str) -> Result<f64> {
        self.amount(name, self.required(name)?)
    }

    pub fn position(&self) -> Result<Option<[f64; 2]>> {
        let Some((x, y)) = self.get("x").zip(self.get("y")) else { return Ok(None) };
        Ok(Some([self.number("x", x)?, self.number("y", y)?]))
    }

    /// A time as `HH:MM`, `HH:MM:SS` or seconds.
    pub fn time(&self, name: &str) -> Result<Option<Time>> {
        let Some(text) = self.get(name).filter(|text| !["", "undefined", "-Infinity"].contains(text)) else {
            return Ok(None);
        };
        text.parse::<f64>()
            .map_or_else(|_| parse_time(text), |seconds| parse_time(&seconds.to_string()))
            .map(Some)
            .ok_or_else(|| self.error(format!("{name} is `{text}`"), "write a time, such as 07:30:00"))
    }
}

impl Located for Xml {
    fn place(&self) -> Place {
        self.reader.get_ref().place()
    }
}

fn attributes(
    start: &BytesStart,
    entities: &HashMap<String, String>,
) -> quick_xml::Result<Vec<(String, String)>> {
    let mut pairs = Vec::new();
    for attribute in start.attributes() {
        let attribute = attribute?;
        let value =
            attribute.normalized_value_with(XmlVersion::Implicit1_0, 2, |name| entity(name, entities))?;
        pairs.push((attribute.key.as_ref().into(), value.into_owned()));
    }
    Ok(pairs)
}

fn entity<'a>(name: &str, declared: &'a HashMap<String, String>) -> Option<&'a str> {
    resolve_predefined_entity(name).or(declared.get(name).map(String::as_str))
}

/// Those with a value in place. One that names another file is never followed.
fn declared_entities(doctype: &str) -> HashMap<String, String> {
    let read = |declaration: &str| {
        let (name, rest) = declaration.trim_start().split_once(char::is_whitespace)?;
        let value = ['"', '\'']
            .into_iter()
            .find_map(|quote| rest.trim_start().strip_prefix(quote)?.split(quote).next())?;
        (value.len() <= LONGEST_ENTITY).then(|| (name.into(), value.into()))
    };
    let live = doctype.split("<!--").map(|part| part.split_once("-->").map_or(part, |(_, after)| after));
    String::from_iter(live).split("<!ENTITY").skip(1).filter_map(read).collect()
}

fn malformed(input: &Input, error: quick_xml::Error) -> InputError {
    match error {
        quick_xml::Error::Io(error) => input.unreadable(error),
        error => input.error(error, WELL_FORMED),
    }
}
