//! Makes a manifest the published one, in the only safe order: the pieces are synced on enough machines, then
//! the manifest is synced on every member, and then the record is swapped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewarp_checkpoint::{Address, CheckpointId, Completeness, EpochId, Manifest, PieceId, PieceKind};
use tidewarp_messages::copysets::{Site, Spread};
use tidewarp_messages::{Broadcast, ToAgent, Tree};

use super::context::{JobContext, JobEvent};
use super::members::Members;
use super::roster::Roster;
use super::spacing::Spacing;
use super::telemetry::SaveStep;
use crate::outbox::Outbox;
use crate::{Entry, Standing};

/// Which members have said that they have each piece synced.
pub struct Copies {
    holders: BTreeMap<PieceId, BTreeSet<Address>>,
    /// Pieces that nobody has, in a run that is stopped.
    lost: BTreeSet<PieceId>,
    /// Each member's zone and chassis.
    sites: BTreeMap<Address, (Option<Arc<str>>, u128)>,
    copies: usize,
    wanted: Spread,
    /// It asks for no more than every copyset gives.
    spacing: Spacing,
}

impl Copies {
    pub fn new(
        tree: &Tree,
        found: &BTreeMap<PieceId, Vec<Address>>,
        lost: BTreeSet<PieceId>,
        roster: &Roster,
    ) -> Self {
        let members =
            |holders: &Vec<Address>| holders.iter().filter(|it| tree.rank(it).is_some()).cloned().collect();
        let owned = |Site { zone, chassis }| (zone.map(Into::into), chassis);
        let mut spacing = Spacing::of(roster, tree.copies());
        let whole = spacing.once_all_are_back();
        // No host's return will restart such an epoch, so its pieces must lie as they will then have to.
        if (0..tree.members.len()).all(|rank| whole.are_apart(tree.copyset(rank))) {
            spacing = whole;
        }
        (0..tree.members.len()).for_each(|rank| spacing.least = spacing.gap(tree.copyset(rank)));
        Self {
            spacing,
            holders: found.iter().map(|(&piece, holders)| (piece, members(holders))).collect(),
            lost,
            sites: tree.members.iter().map(|it| (it.clone(), owned(roster.site_of(it)))).collect(),
            copies: tree.copies(),
            wanted: Spread::of(tree.copies(), tree.members.iter().map(|it| roster.site_of(it))),
        }
    }

    /// Has every piece that is short of copies, zones or distance sent to more members, within its holder's copyset if it can.
    pub fn repair(
        &self,
        epoch: EpochId,
        tree: &Tree,
        pieces: impl Iterator<Item = PieceId>,
        found: &BTreeMap<PieceId, Vec<Address>>,
        outbox: &mut Outbox,
    ) {
        for (turn, piece) in pieces.enumerate() {
            let (Some(sources), Some(holders)) = (found.get(&piece), self.holders.get(&piece)) else {
                continue;
            };
            let rank =
                holders.first().and_then(|holder| tree.rank(holder)).unwrap_or(turn % tree.members.len());
            let (mut taken, mut sources) = (holders.clone(), senders(piece, sources, tree).iter().cycle());
            while !self.meet_the_rule(piece, &taken) {
                let choices = tree.copyset(rank).chain(&*tree.members).filter(|&it| !taken.contains(it));
                let to = self.widest(choices, &taken);
                let (Some(to), Some(source)) = (to, sources.next()) else { break };
                outbox.tell(source, epoch, ToAgent::Copy { piece, to: to.clone() });
                taken.insert(to.clone());
            }
        }
    }

    pub fn add(&mut self, piece: PieceId, holder: &Address) {
        self.holders.entry(piece).or_default().insert(holder.clone());
    }

    /// Those of the manifest and of the pieces that have all their copies, and how many that is.
    pub fn copysets(&self) -> (BTreeSet<Vec<Address>>, usize) {
        let whole =
            self.holders.values().filter(|it| it.len() >= self.copies).map(|it| it.iter().cloned().collect());
        (whole.chain([self.sites.keys().cloned().collect()]).collect(), self.copies)
    }

    pub fn completeness(&self) -> Completeness {
        if self.lost.is_empty() { Completeness::Complete } else { Completeness::Incomplete }
    }

    pub fn are_enough(&self, piece: PieceId) -> bool {
        self.lost.contains(&piece) || self.holders.get(&piece).is_some_and(|it| self.meet_the_rule(piece, it))
    }

    /// The scenario cannot be computed again, so it goes wherever the manifest does.
    fn meet_the_rule(&self, piece: PieceId, holders: &BTreeSet<Address>) -> bool {
        match piece.kind {
            PieceKind::Scenario => self.sites.keys().all(|member| holders.contains(member)),
            _ => self.spread(holders) >= self.wanted && self.spacing.are_apart(holders),
        }
    }

    /// The first of the choices that adds most to the holders' spread.
    fn widest<'a>(
        &self,
        choices: impl Iterator<Item = &'a Address>,
        holders: &BTreeSet<Address>,
    ) -> Option<&'a Address> {
        let mut best = None;
        for choice in choices {
            let spread = self.spread(holders.iter().chain([choice]));
            if spread >= self.wanted {
                return Some(choice);
            }
            best = best.filter(|&(widest, _)| widest >= spread).or(Some((spread, choice)));
        }
        best.map(|(_, choice)| choice)
    }

    fn spread<'a>(&self, holders: impl IntoIterator<Item = &'a Address>) -> Spread {
        let sites = holders.into_iter().filter_map(|holder| self.sites.get(holder));
        Spread::of(
            self.copies,
            sites.map(|(zone, chassis)| Site { zone: zone.as_deref(), chassis: *chassis }),
        )
    }
}

/// Those of a piece's holders that are to send it. The members come first, and any other is listed only if it is to
/// send, unless it is a witness with the scenario.
pub fn senders<'a>(piece: PieceId, holders: &'a [Address], tree: &Tree) -> &'a [Address] {
    let (members, others) = holders.split_at(holders.partition_point(|it| tree.rank(it).is_some()));
    let are_witnesses = piece.kind == PieceKind::Scenario && !members.is_empty();
    others.get(..1).filter(|_| !are_witnesses).unwrap_or(members)
}

pub struct Publication {
    manifest: Arc<Manifest>,
    step: Step,
}

enum Step {
    /// The pieces still short of copies.
    Pieces(Vec<PieceId>),
    /// The ranks that have synced the manifest.
    Manifest(BTreeSet<usize>),
    Record,
}

impl Publication {
    pub fn new(manifest: Manifest, copies: &Copies) -> Self {
        let owed = manifest.owed.pieces.iter().filter(|piece| copies.holders.contains_key(&piece.id));
        Self {
            step: Step::Pieces(manifest.pieces().chain(owed).map(|piece| piece.id).collect()),
            manifest: Arc::new(manifest),
        }
    }

    pub fn is_opening(&self) -> bool {
        self.manifest.id.sequence == 0
    }

    pub fn awaits_pieces(&self) -> bool {
        matches!(self.step, Step::Pieces(_))
    }

    pub fn awaits_members(&self) -> bool {
        !matches!(self.step, Step::Record)
    }

    pub fn take_receipt(&mut self, rank: usize, id: CheckpointId) {
        if let Step::Manifest(receipts) = &mut self.step
            && id == self.manifest.id
        {
            receipts.insert(rank);
        }
    }

    /// Gives the manifest once the register is known to have taken note of it.
    pub fn advance(
        &mut self,
        members: &Members,
        copies: &mut Copies,
        standing: Standing,
        ahead: Option<&Manifest>,
        context: &mut JobContext,
    ) -> Option<Arc<Manifest>> {
        let (run, id) = (self.manifest.run(), self.manifest.id);
        match &mut self.step {
            Step::Pieces(short) => {
                while short.pop_if(|piece| copies.are_enough(*piece)).is_some() {}
                if short.is_empty() {
                    context.telemetry.note_saving(context.now, id, SaveStep::PiecesKept);
                    self.send_manifest(members, copies, context);
                }
            }
            Step::Manifest(receipts) if receipts.len() == members.tree.members.len() => {
                let entry = Entry::after_saving(
                    context.record.entry(run),
                    standing,
                    &self.manifest,
                    copies.completeness(),
                    ahead,
                );
                context.events.push(JobEvent::Saved(entry, self.manifest.settings.clone().into()));
                context.telemetry.note_saving(context.now, id, SaveStep::ManifestKept);
                self.step = Step::Record;
            }
            Step::Record
                if context
                    .recorded
                    .held(run)
                    .is_some_and(|it| it.entry().is_some_and(|it| it.saved == id)) =>
            {
                context.telemetry.note_saving(context.now, id, SaveStep::Published);
                return Some(self.manifest.clone());
            }
            Step::Manifest(_) | Step::Record => {}
        }
        None
    }

    fn send_manifest(&mut self, members: &Members, copies: &mut Copies, context: &mut JobContext) {
        let manifest = Arc::make_mut(&mut self.manifest);
        let (mut listed, mut owed) = (BTreeMap::new(), std::mem::take(&mut manifest.owed.pieces));
        for piece in manifest.pieces_mut().chain(&mut owed) {
            // A lost piece keeps the names of its last holders, for whoever goes looking for it.
            if let Some(holders) = copies.holders.get(&piece.id) {
                piece.holders = holders.iter().cloned().collect();
                listed.insert(piece.id, holders.clone());
            }
        }
        (copies.holders, manifest.owed.pieces) = (listed, owed);
        context.telemetry.sign(context.now, manifest);
        members.broadcast(&Broadcast::Manifest(self.manifest.clone()), context);
        self.step = Step::Manifest(BTreeSet::new());
    }
}
