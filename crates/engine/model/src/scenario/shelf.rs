//! Large arrays that every worker needs: each machine makes them once, and its workers all read that one copy.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use bytemuck::{Pod, cast_slice};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::{EarlierRun, Scenario};

/// Holds arrays that follow from a scenario, for its run and for later ones. [`super::Setting::shelf`] gives one.
#[derive(Clone)]
pub struct Shelf(Arc<(Scenario, OnceLock<u128>)>);

/// For engines: what something on a shelf is found by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label {
    pub hash: u128,
    /// Whether it was made of no earlier run, and so may serve a whole chain.
    pub is_lasting: bool,
}

impl Shelf {
    pub(super) fn new(scenario: &Scenario, ignored: &[&str]) -> Self {
        let mut scenario = scenario.clone();
        scenario.overrides.retain(|it| it.split(['.', '=']).next().is_none_or(|key| !ignored.contains(&key)));
        Self(Arc::new((scenario, OnceLock::new())))
    }

    /// What `make` gives, unless the machine has that already. It must follow from the name, the scenario and these runs
    /// alone. Call this only where [`EarlierRun::read`] may be called.
    pub fn get<A: Arrays>(&self, name: &str, runs: &[&EarlierRun], make: impl FnOnce() -> A) -> A {
        let (scenario, fingerprint) = &*self.0;
        let Some(source) = &scenario.earlier_runs.0 else { return make() };
        let mut hasher = Xxh3Default::new();
        let own = *fingerprint.get_or_init(|| fingerprint_of(scenario));
        for fingerprint in runs.iter().map(|run| run.fingerprint()).chain([own]) {
            hasher.update(&fingerprint.to_le_bytes());
        }
        hasher.update(format!("{name} {}", std::any::type_name::<A>()).as_bytes());
        let (label, mut make) = (Label { hash: hasher.digest128(), is_lasting: runs.is_empty() }, Some(make));
        let arrays = source.shelved(label, &mut || make.take().expect("it is made once")().into_bytes());
        A::from_bytes(&mut arrays.into_iter())
    }
}

/// It leaves out the tables that came along, which count only where they are read.
fn fingerprint_of(scenario: &Scenario) -> u128 {
    let (Scenario { model, model_version, overrides, text, files, .. }, mut hasher) =
        (scenario, Xxh3Default::new());
    let mut add =
        |bytes: &[u8]| [&bytes.len().to_le_bytes(), bytes].into_iter().for_each(|it| hasher.update(it));
    add(format!("{model} {model_version:?} {overrides:?}").as_bytes());
    add(text.as_bytes());
    let named = scenario.root().and_then(|root| root.get("files").entries()).unwrap_or_default();
    named.iter().for_each(|(key, _)| add(files.get(key).map_or(&[], |file| file)));
    hasher.digest128()
}

/// A slice that clones and other processes can share.
#[derive(Clone)]
pub struct Array<T: 'static> {
    /// They lie in `bytes`, and so must not outlive it.
    items: &'static [T],
    bytes: Bytes,
}

impl<T: Pod> Array<T> {
    /// # Panics
    /// If the bytes are not whole items, in their alignment.
    #[expect(unsafe_code, reason = "a search would otherwise check the cast at each of its reads")]
    pub fn in_place(bytes: Bytes) -> Self {
        let items: &[T] = if bytes.is_empty() { &[] } else { cast_slice(&bytes) };
        // SAFETY: a `Bytes` neither moves nor changes its contents, and `deref` lends them only while it is held.
        Self { items: unsafe { &*std::ptr::from_ref(items) }, bytes }
    }
}

impl<T> Deref for Array<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        self.items
    }
}

impl<T> Default for Array<T> {
    fn default() -> Self {
        Self { items: &[], bytes: Bytes::new() }
    }
}

impl<T: Pod + Send> From<Vec<T>> for Array<T> {
    fn from(items: Vec<T>) -> Self {
        struct Owner<T>(Box<[T]>);

        impl<T: Pod> AsRef<[u8]> for Owner<T> {
            fn as_ref(&self) -> &[u8] {
                cast_slice(&self.0)
            }
        }

        Self::in_place(Bytes::from_owner(Owner(items.into())))
    }
}

/// An [`Array`], or a tuple of them or of such tuples.
pub trait Arrays {
    fn into_bytes(self) -> Vec<Bytes>;
    fn from_bytes(arrays: &mut dyn Iterator<Item = Bytes>) -> Self;
}

impl<T: Pod> Arrays for Array<T> {
    fn into_bytes(self) -> Vec<Bytes> {
        vec![self.bytes]
    }

    fn from_bytes(arrays: &mut dyn Iterator<Item = Bytes>) -> Self {
        Self::in_place(arrays.next().expect("a label stands for the arrays' types"))
    }
}

macro_rules! tuples {
    ($(($($member:ident $place:tt),*)),*) => {$(
        impl<$($member: Arrays),*> Arrays for ($($member,)*) {
            fn into_bytes(self) -> Vec<Bytes> {
                [$(self.$place.into_bytes()),*].concat()
            }

            fn from_bytes(arrays: &mut dyn Iterator<Item = Bytes>) -> Self {
                ($($member::from_bytes(arrays),)*)
            }
        }
    )*};
}

tuples!((A 0, B 1), (A 0, B 1, C 2), (A 0, B 1, C 2, D 3));
