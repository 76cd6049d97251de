//! The syntax that all TNTP files share.

use std::collections::HashMap;
use std::path::Path;

use crate::formats::input::Input;
use crate::problem::{Located, Place, Result};

/// A TNTP file: `<KEY> value` metadata and `~` comments, among rows.
pub struct Rows {
    input: Input,
    metadata: HashMap<String, String>,
    /// The comments and the original header, in lower case and a line each. They may name the units.
    pub headers: String,
}

impl Rows {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self { input: Input::open(path)?, metadata: HashMap::new(), headers: String::new() })
    }

    pub fn advance(&mut self) -> Result<bool> {
        self.input.release();
        while self.input.advance()? {
            let text = self.input.text();
            if let Some((_, comment)) = text.split_once('~') {
                self.headers += &(comment.to_lowercase() + "\n");
            }
            if let Some((key, value)) = text.strip_prefix('<').and_then(|text| text.split_once('>')) {
                self.metadata.insert(key.to_uppercase(), value.trim().into());
            } else if self.fields().next().is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn text(&self) -> &str {
        self.input.text().split('~').next().unwrap_or_default()
    }

    pub fn fields(&self) -> impl Iterator<Item = &str> {
        self.text().split(|c: char| c.is_whitespace() || c == ';').filter(|field| !field.is_empty())
    }

    pub fn declared(&self, key: &str) -> Option<f64> {
        self.metadata.get(key)?.parse().ok()
    }

    pub fn line(&self) -> u64 {
        self.input.line()
    }
}

pub fn node_number(text: &str, at: &impl Located) -> Result<u32> {
    text.trim().parse().map_err(|_| at.error(format!("`{text}` is not a node"), "write a whole number"))
}

impl Located for Rows {
    fn place(&self) -> Place {
        self.input.place()
    }
}
