//! The documents' links, and the paths that they name, lead somewhere, and the known issues are those that have tests.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

const FOLDERS: [&str; 8] =
    ["benchmarks", "crates", "docs", "examples", "journal", "scenarios", "scripts", "testing"];
/// `ARCHITECTURE.md` starts a source file's path from its crate, which is in one of these.
const LAYERS: [&str; 3] = ["crates", "crates/engine", "crates/cluster"];

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

fn documents() -> Vec<PathBuf> {
    let mut paths: Vec<_> = entries(&root()).collect();
    let mut unread = FOLDERS.map(|folder| root().join(folder)).to_vec();
    while let Some(folder) = unread.pop() {
        let (folders, files): (Vec<_>, Vec<_>) = entries(&folder).partition(|path| path.is_dir());
        unread.extend(folders.into_iter().filter(|folder| !folder.ends_with("target")));
        paths.extend(files);
    }
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "md"));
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
    let (documents, mut broken) = (documents(), Vec::new());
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

#[test]
fn the_known_issues_are_the_bugs_that_have_a_reproducer() {
    let groups = entries(&root().join("testing/known-bugs")).filter(|group| group.is_dir());
    let bugs = groups.flat_map(|group| entries(&group)).map(|bug| bug.join("repro"));
    let reproducers: BTreeSet<_> = bugs.filter(|repro| repro.exists()).collect();

    let page = fs::read_to_string(root().join("README.md")).unwrap();
    let (_, rest) = page.split_once("\n## Known issues\n").expect("the page has that heading");
    let mut listed = BTreeSet::new();
    for issue in rest.split("\n## ").next().unwrap().split("\n- ").skip(1) {
        let test = Parser::new(issue).find_map(|event| match event {
            Event::Start(Tag::Link { dest_url, .. }) => Some(root().join(&*dest_url)),
            _ => None,
        });
        listed.insert(test.unwrap_or_else(|| panic!("this known issue does not link to its test: {issue}")));
    }
    let limits = events(&root().join("docs/known-issues.md")).into_iter().filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. }) => Some(root().join(dest_url.strip_prefix("../")?)),
        _ => None,
    });
    listed.extend(limits.filter(|test| test.ends_with("repro")));
    listed.retain(|test| test.starts_with(root().join("testing/known-bugs")));
    let strays: Vec<_> = reproducers.symmetric_difference(&listed).collect();
    assert!(strays.is_empty(), "these lack a reproducer, or a line under Known issues: {strays:#?}");
}

#[test]
fn a_missing_file_heading_or_path_is_noticed() {
    let readme = root().join("README.md");
    assert!(link_resolves(&readme, "ARCHITECTURE.md#the-crates"));
    assert!(!link_resolves(&readme, "ARCHITECTURE.md#nothing") && !link_resolves(&readme, "NOTHING.md"));
    assert!(is_stale_path("scripts/nothing.sh --flag") && is_stale_path("kernel/src/nothing.rs"));
}
