use std::fmt::Display;
use std::io::{self, Stdout, Write};
use std::path::Path;

use arrow_array::RecordBatch;
use arrow_ipc::writer::StreamWriter;
use bytes::Bytes;
use tidewarp_checkpoint::PieceKind;
use tidewarp_client::{Error as ClientError, Run, SavedRows, Watch};
use tidewarp_model::{ModelSpec, Table};
use tidewarp_results::{Error, Folder, State, Summary, part_name};
use tidewarp_rows::{PartSizes, Tail, count_rows, read_batches, schema};
use tidewarp_run::audit::lacking;
use tidewarp_run::distributed::{LocalCheckpoints, block_on};
use tidewarp_run::exit::{Exit, from_client};
use tidewarp_run::interrupt;
use tidewarp_run::progress::note;
use tidewarp_run::request::{Engine, Request};
use tidewarp_run::vetting::{Vetted, vet};

use crate::Models;
use crate::options::{Doubt, FOLDER_INTERVAL, Place, Target, folder_knows_more};

#[derive(clap::Args)]
pub struct Options {
    /// The table to print [default: the first]
    #[arg(long)]
    table: Option<String>,
    /// The first row to print, counting from 0
    #[arg(long, value_name = "ROW", default_value_t = 0)]
    from: u64,
    #[arg(long, value_enum, default_value_t = Format::Csv)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// With a line of column names
    Csv,
    /// The Arrow IPC stream format
    Arrow,
}

pub fn follow(options: &Options, models: &Models) -> anyhow::Result<()> {
    let result = block_on(async {
        // A local run's agents end with it, and its folder stays.
        if let Some(folder) = options.target.folder()
            && let engine = Request::load(&folder)?.engine
            && !matches!(engine, Engine::Cluster { .. })
            && !options.target.names_another_run(&engine)
            && !options.target.names_a_cluster()
        {
            return follow_folder(&folder, options, models);
        }
        if let Some((folder, lack)) = options.target.folder_without_credentials()? {
            tell_of_going_by_folder(lack);
            return follow_folder(&folder, options, models);
        }
        loop {
            match options.target.find(Doubt::Tell).await? {
                Place::Agents(run) => return follow_run(&run, options, models).await,
                Place::Folder(folder) => return follow_folder(&folder, options, models),
                Place::Submitting(..) => tokio::time::sleep(FOLDER_INTERVAL).await,
            }
        }
    });
    // A reader that has seen enough, such as `head`, is no failure.
    let is_closed_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    result.or_else(|error| if error.downcast_ref().is_some_and(is_closed_pipe) { Ok(()) } else { Err(error) })
}

async fn follow_run(run: &Run, options: &Options, models: &Models) -> anyhow::Result<()> {
    let watch = Watch::start(run).await;
    if let Some(folder) = options.target.idle_folder_of(run)? {
        if let Err(failure @ (ClientError::Stopped(_) | ClientError::Unanswered(_))) = &watch {
            tell_of_going_by_folder(failure);
            return follow_folder(&folder, options, models);
        }
        if folder_knows_more(&folder, watch.as_ref().map(Watch::manifest).as_deref().map_err(|it| *it))? {
            return follow_folder(&folder, options, models);
        }
    }
    let watch = watch.map_err(from_client)?;
    let manifest = watch.manifest();
    let table = options.table_in(&manifest.spec)?;
    let columns = &manifest.spec.tables[table];
    let mut printer = Printer::new(columns, options)?;
    let end = loop {
        if !watch.wait_for_row(table, printer.next_row).await {
            break watch.end().await;
        }
        match watch.fetch(table, printer.next_row).await {
            Ok(rows) => printer.take_saved(rows, columns)?,
            Err(failure) => break Err(failure),
        }
    };
    if let Err(failure) = &end
        && let Some(folder) = options.target.idle_folder_of(run)?
        && folder.rows_of(&columns.name)? > printer.next_row
    {
        if !folder_knows_more(&folder, Ok(&watch.manifest()))? {
            tell_of_going_by_folder(failure);
        }
        return print_folder(&folder.pinned()?, &manifest.spec, columns, models, printer);
    }
    end.map_err(from_client)?;
    printer.finish()
}

fn tell_of_going_by_folder(why: impl Display) {
    note(format_args!("Going by the folder, though more may have been saved: {why}"));
}

fn follow_folder(folder: &Folder, options: &Options, models: &Models) -> anyhow::Result<()> {
    let folder = &folder.pinned()?;
    let spec = models.build(&Request::load_for(folder, models)?.scenario)?.spec();
    let table = &spec.tables[options.table_in(&spec)?];
    print_folder(folder, &spec, table, models, Printer::new(table, options)?)
}

fn print_folder(
    folder: &Folder,
    spec: &ModelSpec,
    table: &Table,
    models: &Models,
    mut printer: Printer,
) -> anyhow::Result<()> {
    // The next part, and its first row.
    let (mut index, mut row, mut has_checked_digest) = (0, 0, false);
    let mut unproved = Unproved { folder, spec, table, models, files_vetted: 0, stray: None };
    let surplus =
        || Exit::Stopped.because(format!("the folder has rows of {} that are not the run's", table.name));
    loop {
        // Looked at before the parts are, so that the last of them are not missed.
        let is_in_use = folder.is_in_use()?;
        let summary = folder.summary()?;
        let has_stopped = summary.as_ref().map_or(!is_in_use, |summary| summary.reason.is_some());
        let is_finished = summary.as_ref().is_some_and(|summary| summary.state == State::Finished);
        let all_rows =
            summary.as_ref().filter(|_| is_finished).and_then(|it| it.rows.get(&table.name).copied());
        while let Some(part) = folder.read_part(&table.name, index)? {
            if index > 0 && all_rows.is_some_and(|rows| row >= rows) {
                return Err(surplus());
            }
            let name = Path::new(&table.name).join(part_name(index));
            let is_proved = folder.check_as_written(&name, &part).map_err(stop_if_flawed)?;
            if !is_proved
                && summary.as_ref().is_some_and(|it| leaves_out(it, spec, table, index, row))
                && folder.summary()? == summary
            {
                let name = name.display();
                return Err(
                    Exit::Stopped.because(format!("{name} is not among the parts that the summary counts"))
                );
            }
            // With no checksums, only the digest of all the tables can tell. Rows that it lacks are told of below.
            if !is_proved
                && is_finished
                && !std::mem::replace(&mut has_checked_digest, true)
                && folder.check_rows(spec).is_ok()
            {
                folder.check_digest(spec).map_err(stop_if_flawed)?;
            }
            let part = Bytes::from(part);
            if !is_proved && !is_finished {
                unproved.admit(index, row, &part)?;
            }
            row = printer.take(row, part)?;
            index += 1;
        }
        let mut end = row;
        if has_stopped && let Some(tail) = folder.read_tail_after(&table.name, index)? {
            let (name, tail) = (Path::new(&table.name).join(Folder::TAIL), Bytes::from(tail));
            if !folder.check_as_written(&name, &tail).map_err(stop_if_flawed)? {
                unproved.admit(index, row, &tail)?;
            }
            if folder.parts_before_tail(&table.name, &tail)?.is_none_or(|before| before == index) {
                end = printer.take(row, tail)?;
            }
        }
        let checkpoints = LocalCheckpoints::beyond_the_summary(folder)?;
        while let Some(rows) = checkpoints.fetch(&table.name, printer.next_row) {
            printer.take_saved(rows, table)?;
        }
        let is_resumed =
            || anyhow::Ok(folder.summary()? != summary || summary.is_none() && folder.is_in_use()?);
        let stop = |reason: &str| {
            let held = folder.rows_of(&table.name)?;
            let has_all =
                checkpoints.rows(&table.name).is_some_and(|saved| saved.max(held) <= printer.next_row);
            stop(reason, has_all, folder, spec, table)
        };
        match summary.as_ref().map(|summary| (&summary.reason, summary.rows.get(&table.name).copied())) {
            None if is_in_use => std::thread::sleep(FOLDER_INTERVAL),
            // The resumed run may have taken its tail away.
            None if is_resumed()? => {}
            Some((Some(_), rows)) if rows > Some(end) && is_resumed()? => {}
            None => return Err(stop(interrupt::KILLED)?),
            Some((Some(reason), _)) => return Err(stop(reason)?),
            Some((None, rows)) if rows == Some(end) => return printer.finish(),
            Some((None, rows)) if rows < Some(end) => return Err(surplus()),
            Some(_) => {
                return Err(Exit::Stopped.because(format!("the folder lacks part {index} of {}", table.name)));
            }
        }
    }
}

/// Stands between the files that have no checksums and the printer.
struct Unproved<'a> {
    folder: &'a Folder,
    spec: &'a ModelSpec,
    table: &'a Table,
    models: &'a Models,
    files_vetted: usize,
    /// The first row that is not the run's, and what to say of it.
    stray: Option<(u64, String)>,
}

impl Unproved<'_> {
    fn admit(&mut self, index: usize, first_row: u64, file: &Bytes) -> anyhow::Result<()> {
        if index >= self.files_vetted {
            self.files_vetted = self.folder.unbroken_files(&self.table.name)?.len();
            match vet(self.folder, self.spec, std::slice::from_ref(self.table), self.models)? {
                Vetted::Proved => {}
                Vetted::Stray { good_rows, flaw } => self.stray = Some((good_rows, flaw)),
            }
        }
        match &self.stray {
            Some((row, flaw)) if !count_rows(file.clone()).is_ok_and(|rows| first_row + rows <= *row) => {
                Err(Exit::Stopped.because(flaw))
            }
            _ => Ok(()),
        }
    }
}

/// Whether a stopped run's summary has no room for the part that begins at this row.
fn leaves_out(summary: &Summary, spec: &ModelSpec, table: &Table, part: usize, row: u64) -> bool {
    // Only a complete table's last part may be short, and only an empty table's has no rows.
    let least = if summary.is_complete(spec) {
        u64::from(part > 0)
    } else {
        PartSizes::of(spec, table).rows_in(part)
    };
    summary.state == State::Stopped
        && summary.missing.is_empty()
        && summary.rows.get(&table.name).is_some_and(|&rows| row + least > rows)
}

fn stop_if_flawed(error: Error) -> anyhow::Error {
    if matches!(error, Error::Flawed { .. }) { Exit::Stopped.mark()(error) } else { error.into() }
}

/// A stop's reason alone would say that every saved row has been printed.
fn stop(
    reason: &str,
    has_printed_all: bool,
    folder: &Folder,
    spec: &ModelSpec,
    table: &Table,
) -> anyhow::Result<anyhow::Error> {
    let lacks = lacking(folder, spec, None)?;
    let is_in_doubt = folder.summary()?.is_some_and(|summary| summary.lacks_last_manifest())
        || LocalCheckpoints::beyond_the_summary(folder)?.is_incomplete;
    Ok(Exit::Stopped.because(match lacks.iter().find(|name| Path::new(name).starts_with(&table.name)) {
        Some(name) if has_printed_all => {
            format!("{reason}; {name} is missing, so its rows were read from the checkpoints")
        }
        Some(name) => format!("{reason}; and {name} is missing, so not every saved row was printed"),
        None if is_in_doubt => format!("{reason}; and more rows may have been saved than were printed"),
        None => reason.into(),
    }))
}

impl Options {
    fn table_in(&self, spec: &ModelSpec) -> anyhow::Result<usize> {
        let names: Vec<&str> = spec.tables.iter().map(|table| table.name.as_str()).collect();
        let found = names.iter().position(|name| self.table.as_ref().is_none_or(|table| table == name));
        found.ok_or_else(|| Exit::BadInput.because(format!("no such table; this run has {names:?}")))
    }
}

/// Prints each row once and in order. Files come with the number of their first row, and may overlap: a part begins with
/// the rows of the tail that it replaces.
struct Printer {
    next_row: u64,
    encoder: Encoder,
    out: Stdout,
}

/// Encoding goes to memory first, since the libraries hide what kind of error a write met.
enum Encoder {
    Csv { has_header: bool },
    Arrow(Box<StreamWriter<Vec<u8>>>),
}

impl Printer {
    fn new(table: &Table, options: &Options) -> anyhow::Result<Self> {
        let encoder = match options.format {
            Format::Csv => Encoder::Csv { has_header: false },
            Format::Arrow => Encoder::Arrow(StreamWriter::try_new(Vec::new(), &schema(table))?.into()),
        };
        let mut printer = Self { next_row: options.from, encoder, out: io::stdout() };
        printer.write(&RecordBatch::new_empty(schema(table)))?;
        Ok(printer)
    }

    /// Prints what is new in a Parquet file, and gives the number of the row after it.
    fn take(&mut self, first_row: u64, file: Bytes) -> anyhow::Result<u64> {
        let end = first_row + count_rows(file.clone())?;
        if end > self.next_row {
            read_batches(file)?.try_fold(first_row, |row, batch| self.take_batch(row, &batch?))?;
        }
        Ok(end)
    }

    fn take_saved(
        &mut self,
        SavedRows { first_row, kind, bytes }: SavedRows,
        table: &Table,
    ) -> anyhow::Result<()> {
        match kind {
            PieceKind::Part => self.take(first_row, bytes)?,
            _ => self.take_batch(first_row, &Tail::decode(&bytes)?.to_batch(table, 0)?)?,
        };
        Ok(())
    }

    fn take_batch(&mut self, first_row: u64, batch: &RecordBatch) -> anyhow::Result<u64> {
        anyhow::ensure!(first_row <= self.next_row, "row {} is missing", self.next_row);
        let (rows, end) = (batch.num_rows(), first_row + batch.num_rows() as u64);
        let unwanted = rows.min((self.next_row - first_row) as usize);
        self.next_row = self.next_row.max(end);
        self.write(&batch.slice(unwanted, rows - unwanted)).map(|()| end)
    }

    fn write(&mut self, batch: &RecordBatch) -> anyhow::Result<()> {
        let bytes = match &mut self.encoder {
            Encoder::Csv { has_header } => {
                let needs_header = !std::mem::replace(has_header, true);
                let mut writer = arrow_csv::WriterBuilder::new().with_header(needs_header).build(Vec::new());
                writer.write(batch)?;
                writer.into_inner()
            }
            Encoder::Arrow(writer) => {
                writer.write(batch)?;
                std::mem::take(writer.get_mut())
            }
        };
        self.out.write_all(&bytes)?;
        Ok(self.out.flush()?)
    }

    /// Marks the end, which only a complete table has.
    fn finish(mut self) -> anyhow::Result<()> {
        if let Encoder::Arrow(writer) = self.encoder {
            self.out.write_all(&writer.into_inner()?)?;
        }
        Ok(self.out.flush()?)
    }
}
