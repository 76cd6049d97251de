//! Pieces of a page. Text becomes [`Html`] only by being escaped, so the user's own stays text.

use std::fmt;

#[derive(Default)]
pub struct Html(String);

impl fmt::Display for Html {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0)
    }
}

impl FromIterator<Html> for Html {
    fn from_iter<I: IntoIterator<Item = Html>>(pieces: I) -> Self {
        Self(pieces.into_iter().map(|piece| piece.0).collect())
    }
}

pub fn text(words: impl AsRef<str>) -> Html {
    Html(
        words.as_ref().replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;"),
    )
}

/// `tag` may have attributes after its name.
pub fn within(tag: &'static str, inner: impl IntoIterator<Item = Html>) -> Html {
    let name = tag.split(' ').next().unwrap_or(tag);
    Html(format!("<{tag}>{}</{name}>\n", Html::from_iter(inner)))
}

pub fn element(tag: &'static str, words: impl AsRef<str>) -> Html {
    within(tag, [text(words)])
}

pub fn link(file: &str, words: &str) -> Html {
    Html(format!("<a href=\"{}\">{}</a>", text(file), text(words)))
}

/// A message is written for a terminal, with names between backticks.
fn message(words: &str) -> Html {
    let mut quotes = ["“", "”"].into_iter().cycle();
    match words.matches('`').count() % 2 {
        0 => text(String::from_iter(words.split_inclusive('`').map(|piece| match piece.strip_suffix('`') {
            Some(before) => format!("{before}{}", quotes.next().unwrap_or_default()),
            None => piece.into(),
        }))),
        _ => text(words),
    }
}

/// Nothing, if there are no messages.
pub fn messages(title: &str, all: &[&String]) -> Html {
    let list = within("ul", all.iter().map(|it| within("li", [message(it)])));
    if all.is_empty() { Html::default() } else { within("section", [element("h2", title), list]) }
}

/// A bar to the left or right of the middle, for a share from -1 to 1.
pub fn bar(share: f64) -> Html {
    let (side, width) = (if share < 0.0 { "loss" } else { "gain" }, 50.0 * share.abs());
    Html(format!("<div class=\"axis\"><div class=\"{side}\" style=\"width:{width:.1}%\"></div></div>"))
}

pub fn table(tag: &'static str, headings: &[&str], rows: impl IntoIterator<Item = Vec<Html>>) -> Html {
    let head = within("tr", headings.iter().map(|heading| element("th", heading)));
    let rows = rows.into_iter().map(|row| within("tr", row.into_iter().map(|cell| within("td", [cell]))));
    within(tag, [within("thead", [head]), within("tbody", rows)])
}

pub fn document(title: &str, body: impl IntoIterator<Item = Html>) -> Vec<u8> {
    format!(
        "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n\
         <meta name=\"viewport\" content=\"width=device-width\">\n{}<style>\n{}</style>\n{}</html>\n",
        element("title", title),
        include_str!("../../assets/page.css"),
        within("body", body)
    )
    .into_bytes()
}
