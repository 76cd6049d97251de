use std::path::PathBuf;

use tidewarp_credentials::{AUTHORITY_FILE, Credentials, TOKEN_FILE};
use tidewarp_run::exit::Exit;
use tidewarp_run::progress::say;

#[derive(clap::Args)]
pub struct Options {
    /// The folder to make. Credentials that are already there are never overwritten
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// Names or addresses for node.crt, which matter only if you give it to an etcd of your own
    #[arg(long, value_delimiter = ',', value_name = "A,B,...")]
    hosts: Vec<String>,
    /// Makes a client's credentials for this folder's cluster instead, which can read everything and change nothing
    #[arg(long, value_name = "DIR", conflicts_with = "hosts")]
    read_only_from: Option<PathBuf>,
}

pub fn credentials(options: &Options) -> anyhow::Result<()> {
    let folder = options.folder.display();
    if let Some(source) = &options.read_only_from {
        let made = Credentials::load(source).and_then(|all| all.save_for_readers(&options.folder));
        made.map_err(Exit::BadInput.mark())?;
        return say(format_args!(
            "Made {folder}. A client that has it as --credentials can read every run, and change none."
        ));
    }
    Credentials::create(&options.folder, &options.hosts).map_err(Exit::BadInput.mark())?;
    say(format_args!(
        "Made {folder}. Copy it whole to every machine, and start each with\n    \
         tidewarp agent --hosts A,B,... --data DATA_DIR --credentials {folder}\n\
         A client needs only {AUTHORITY_FILE} and {TOKEN_FILE}. Whoever has the other files can pose as a machine."
    ))
}
