//! `basalt key`.

use std::path::PathBuf;

use basalt_client::prove_key;
use basalt_files::{KeySeed, format_public_key};
use basalt_types::ProvenKey;
use clap::{Args, Subcommand};
use serde_json::json;

use crate::{output::Output, signers::connect_signer};

#[derive(Debug, Args)]
pub struct KeyArguments {
    #[command(subcommand)]
    command: KeyCommand,
}

#[derive(Debug, Subcommand)]
enum KeyCommand {
    /// Create a secret key file and print its public key
    Generate {
        /// The file to create; an existing file is never overwritten
        file: PathBuf,
    },
    /// Print the public key of a key file or an external signer
    Show {
        /// A key file, a pkcs11: URI or command:PROGRAM
        key: PathBuf,
    },
}

pub async fn run_key_command(arguments: KeyArguments) -> anyhow::Result<Output> {
    let key = match arguments.command {
        KeyCommand::Generate { file } => {
            let seed = KeySeed::generate();
            seed.create_file(&file)?;
            ProvenKey::from_secret_key(&seed.to_secret_key())
        }
        KeyCommand::Show { key } => match connect_signer(&key).await? {
            Some(signer) => prove_key(&signer).await?,
            None => {
                ProvenKey::from_secret_key(&KeySeed::read_unambiguous_file(&key)?.to_secret_key())
            }
        },
    };
    let text = format_public_key(key);
    let value = json!({ "public_key": key.public_key(), "key_proof": key.proof(), "public_key_text": text });
    Ok(Output::new(text, &value))
}
