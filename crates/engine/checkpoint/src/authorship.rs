//! Tells a store's own files from others that only have their names.

use std::io;

use crate::{CATALOGS_ROOM, PieceId, PieceStore, StoreError, has_checksum, is_stores_name};

impl PieceStore<'_> {
    /// Whether a file has a name of the store's, but not contents that it writes. A draft is never one, since it may be cut short.
    pub fn is_namesake(self, name: &str) -> io::Result<bool> {
        if !is_stores_name(name) || crate::storage::drafted(name).is_some() {
            return Ok(false);
        }
        match PieceId::parse(name).map(|piece| self.vouch_for(piece)) {
            Some(Err(StoreError::Io(error))) => Err(error),
            Some(checked) => Ok(checked.is_err()),
            None if name == CATALOGS_ROOM => Ok(self.0.get(name)?.iter().any(|&byte| byte != 0)),
            None => self.0.get(name).map(|bytes| !bytes.is_empty() && !has_checksum(&bytes)),
        }
    }
}
