//! The documents' links, and the paths that they name, lead somewhere, and the known issues are those that have tests.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, HeadingLevel, Options, Parser, Tag, TagEnd};

const FOLDERS: [&str; 8] =
    ["benchmarks", "crates", "docs", "examples", "journal", "scenarios", "scripts", "testing"];
/// `ARCHITECTURE.md` starts a source file's path from its crate, which is in one of these.
const LAYERS: [&str; 3] = ["crates", "crates/engine", "crates/cluster"];

fn root() -> PathBuf {
    let here = std::env::current_dir().unwrap();
    here.ancestors()
        .find(|folder| folder.join("ARCHITECTURE.md").exists())
        .expect("run it in a checkout")
        .into()
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

fn files(extension: &str) -> Vec<PathBuf> {
    let mut paths: Vec<_> = entries(&root()).collect();
    let mut unread = FOLDERS.map(|folder| root().join(folder)).to_vec();
    while let Some(folder) = unread.pop() {
        let (folders, files): (Vec<_>, Vec<_>) = entries(&folder).partition(|path| path.is_dir());
        unread.extend(folders.into_iter().filter(|folder| !folder.ends_with("target")));
        paths.extend(files);
    }
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    paths
}

fn events(document: &Path) -> Vec<Event<'static>> {
    Parser::new_ext(&fs::read_to_string(document).unwrap(), Options::ENABLE_TABLES)
        .map(Event::into_static)
        .collect()
}

/// As GitHub makes them from the headings.
fn anchors(document: &Path) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), String::new());
    for event in events(document) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text,
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|letter| letter.is_alphanumeric() || " -_".contains(letter));
                anchors.push(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn link_resolves(document: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').map_or((link, None), |(path, anchor)| (path, Some(anchor)));
    let target = if path.is_empty() { document.into() } else { document.with_file_name(path) };
    target.exists() && anchor.is_none_or(|anchor| anchors(&target).iter().any(|known| known == anchor))
}

/// Whether a span of code looks like a path in this project, and there is no such path.
fn is_stale_path(code: &str) -> bool {
    let path = code.split(' ').next().unwrap_or_default();
    let Some((first, rest)) = path.split_once('/').filter(|_| !path.contains(['*', '{'])) else {
        return false;
    };
    if FOLDERS.contains(&first) {
        return !root().join(path).exists();
    }
    rest.starts_with("src/") && !LAYERS.iter().any(|layer| root().join(layer).join(path).exists())
}

#[test]
fn every_link_and_path_leads_somewhere() {
    let (documents, mut broken) = (files("md"), Vec::new());
    assert!(documents.contains(&root().join("docs/reference/guarantees.md")));
    for document in &documents {
        let name = document.strip_prefix(root()).unwrap();
        // The journal tells of the code as it was, so only its links must hold.
        let names_present_paths = !name.starts_with("journal");
        for event in events(document) {
            let stale = match event {
                Event::Start(Tag::Link { dest_url: link, .. } | Tag::Image { dest_url: link, .. })
                    if !link.contains("://") && !link_resolves(document, &link) =>
                {
                    link
                }
                Event::Code(code) if names_present_paths && is_stale_path(&code) => code,
                _ => continue,
            };
            broken.push(format!("{}: {stale}", name.display()));
        }
    }
    assert!(broken.is_empty(), "these lead nowhere:\n{}", broken.join("\n"));
}

/// What stands under a page's second-level heading, up to the next.
fn section(page: &Path, title: &str) -> Vec<Event<'static>> {
    let events = events(page);
    let is_heading =
        |event: &Event| matches!(event, Event::Start(Tag::Heading { level: HeadingLevel::H2, .. }));
    let found = events.split(is_heading).find(|it| it.first() == Some(&Event::Text(title.into())));
    found.unwrap_or_else(|| panic!("{} has no section called {title}", page.display())).to_vec()
}

/// The text and the target of each link in the last cell of each row of a section's tables.
fn last_links(page: &Path, title: &str) -> Vec<(String, PathBuf)> {
    let (mut links, mut row) = (Vec::new(), String::new());
    let (mut cell, mut is_in_link) = (Vec::new(), false);
    for event in section(page, title) {
        match event {
            Event::Start(Tag::TableRow) => row.clear(),
            Event::Start(Tag::TableCell) => cell.clear(),
            Event::Start(Tag::Link { dest_url, .. }) => {
                let target = page.with_file_name(dest_url.split('#').next().unwrap());
                cell.push((String::new(), target.canonicalize().unwrap_or(target)));
                is_in_link = true;
            }
            Event::End(TagEnd::Link) => is_in_link = false,
            Event::Text(text) => match cell.last_mut() {
                Some((name, _)) if is_in_link => *name += &text,
                _ => row += &text,
            },
            Event::End(TagEnd::TableRow) => {
                assert!(!cell.is_empty(), "this does not link to its test: {row}");
                links.append(&mut cell);
            }
            _ => {}
        }
    }
    links
}

/// The name and the file of each open bug's reproducer, and of each Rust test that is marked as a known issue.
fn tests_of_known_bugs() -> BTreeSet<(String, PathBuf)> {
    let groups = entries(&root().join("testing/known-bugs")).filter(|group| group.is_dir());
    let bugs = groups.flat_map(|group| entries(&group)).filter(|bug| bug.join("repro").exists());
    let bugs = bugs.filter(|bug| !bug.join("mended").exists());
    let mut tests: BTreeSet<_> =
        bugs.map(|bug| (bug.file_name().unwrap().to_str().unwrap().into(), bug.join("repro"))).collect();
    for source in files("rs") {
        for marked in fs::read_to_string(&source).unwrap().split("\n/// A known issue").skip(1) {
            let name = marked.split("\nfn ").nth(1).and_then(|rest| rest.split('(').next());
            tests.insert((name.expect("a test follows the mark").into(), source.clone()));
        }
    }
    tests
}

#[test]
fn the_known_issues_are_the_bugs_that_have_a_test() {
    // A bug with no test links to a document, which says what was seen.
    let open = last_links(&root().join("README.md"), "Known issues");
    let unmendable = last_links(&root().join("docs/known-issues.md"), "What no design can mend");
    let links = open.into_iter().chain(unmendable);
    let listed: BTreeSet<_> =
        links.filter(|(_, file)| file.extension().is_none_or(|it| it != "md")).collect();
    let tests = tests_of_known_bugs();
    let strays: Vec<_> = tests.symmetric_difference(&listed).collect();
    assert!(strays.is_empty(), "these lack a test, or a link in the README's known issues: {strays:#?}");
}

#[test]
fn the_index_lists_every_document() {
    let index = root().join("docs/README.md");
    let page = fs::read_to_string(&index).unwrap();
    for document in files("md").iter().filter(|&it| *it != index) {
        if let Ok(name) = document.strip_prefix(root().join("docs")) {
            assert!(page.contains(&format!("]({})", name.display())), "docs/README.md lacks {name:?}");
        }
    }
}

#[test]
fn a_missing_file_heading_or_path_is_noticed() {
    let readme = root().join("README.md");
    assert!(link_resolves(&readme, "ARCHITECTURE.md#the-crates"));
    assert!(!link_resolves(&readme, "ARCHITECTURE.md#nothing") && !link_resolves(&readme, "NOTHING.md"));
    assert!(is_stale_path("scripts/nothing.sh --flag") && is_stale_path("kernel/src/nothing.rs"));
}
