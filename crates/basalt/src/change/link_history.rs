//! `basalt change link-history`.

use anyhow::{Context, Result};
use basalt_api::ErrorCode;
use basalt_files::save_epochs;

use super::{NetworkArguments, Session};
use crate::output::print_line;

/// Number of hashes after which the progress is saved.
const SAVE_INTERVAL_HASHES: usize = 1024;

pub async fn link_history(arguments: &NetworkArguments) -> Result<()> {
    let Session { client, genesis_path } = Session::open(arguments).await?;
    let save_hashes = async || {
        // This fails if nodes have proved two histories.
        client.update_epochs().await?;
        save_epochs(&genesis_path, client.spec())?;
        let hash_count = client.spec().get_trusted_hashes().len();
        print_line!("The epochs file has {hash_count} hashes of blocks before version 3");
        anyhow::Ok(())
    };
    for (index, height) in client.list_unlinked_heights().await?.into_iter().enumerate() {
        match client.add_trusted_hash(height).await {
            Ok(()) if (index + 1).is_multiple_of(SAVE_INTERVAL_HASHES) => save_hashes().await?,
            Ok(()) => {}
            Err(error) if error.get_code() == Some(ErrorCode::NotRetained) => {
                print_line!("The retained history ends above height {height}");
                break;
            }
            Err(error) => {
                save_hashes().await?;
                return Err(error).context(format!(
                    "cannot link height {height}; repeat the command to continue"
                ));
            }
        }
    }
    save_hashes().await
}
