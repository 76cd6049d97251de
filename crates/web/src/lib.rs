//! Web pages that are each one file: the style, the charting library and the scripts are all inside.

pub mod report;

/// The browser itself then refuses to load anything from elsewhere, or to send anything there.
const POLICY: &str = "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; \
                      img-src data:; connect-src 'self'; form-action 'none'; base-uri 'none'";

const STYLES: [&str; 2] =
    [include_str!("../vendor/uplot/uPlot.min.css"), include_str!("../assets/style.css")];

const SHARED_SCRIPTS: [&str; 3] = [
    concat!(
        "/*\n",
        include_str!("../vendor/uplot/LICENSE"),
        "*/\n",
        include_str!("../vendor/uplot/uPlot.iife.min.js")
    ),
    include_str!("../assets/common.js"),
    include_str!("../assets/charts.js"),
];

/// A page under the header that every report has, which its scripts fill with `showHeader`.
pub fn report_page(body: &str, json: &str, scripts: &[&str]) -> String {
    page(&[include_str!("../assets/report/header.html"), body].concat(), json, scripts)
}

/// A whole page. Its scripts find `json` in the element with the id `data`.
pub fn page(body: &str, json: &str, scripts: &[&str]) -> String {
    let mut html = format!(
        "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n\
         <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\n\
         <meta http-equiv=\"Content-Security-Policy\" content=\"{POLICY}\">\n\
         <title>Tidewarp</title>\n<link rel=\"icon\" href=\"data:,\">\n<style>\n{}</style>\n{body}\
         <script id=\"data\" type=\"application/json\">",
        STYLES.join("\n"),
    );
    // The user's ids are in there, and one of them could otherwise end the element.
    html += &json.replace('<', "\\u003c");
    for script in SHARED_SCRIPTS.iter().chain(scripts) {
        html.extend(["</script>\n<script>\n", script]);
    }
    html + "</script>\n</html>\n"
}

/// The page that watches a run. It holds no data, and asks its agent for everything with the token.
/// One that `is_relayed` is served by a command, which turns to other agents by itself.
pub fn live_page(is_relayed: bool) -> String {
    let scripts = [include_str!("../assets/live/tiles.js"), include_str!("../assets/live/live.js")];
    page(include_str!("../assets/live/live.html"), &is_relayed.to_string(), &scripts)
}
