use crate::distributed::block_on;
use crate::exit::{Exit, from_client};
use crate::options::{Doubt, Place, Target};

#[derive(clap::Args)]
pub struct Options {
    /// What the run's summary and its followers are told
    #[arg(long, default_value = "cancelled")]
    reason: String,
    #[command(flatten)]
    target: Target,
}

pub fn cancel(options: &Options) -> anyhow::Result<()> {
    block_on(async {
        match options.target.find(Doubt::Refuse).await? {
            Place::Agents(run) => {
                run.cancel(&options.reason).await.map_err(from_client)?;
                println!("Run {} is no longer running. What it saved is kept.", run.id);
            }
            Place::Folder(folder) if folder.is_in_use()? => {
                return Err(
                    Exit::BadInput.because("this run has no agents to ask; stop its command with Ctrl-C")
                );
            }
            Place::Folder(_) => println!("The run had already ended."),
        }
        Ok(())
    })
}
