//! A signer that runs a program, without a shell.
//!
//! `PROGRAM public-key` prints the key's 64 hexadecimal digits. `PROGRAM sign` reads one message per
//! line and prints one signature per line, both in hexadecimal.

use std::{process::Stdio, str::FromStr};

use anyhow::{Context, anyhow, ensure};
use basalt_client::{Signer, SignerError};
use basalt_types::{PublicKey, Signature};
use futures::future::BoxFuture;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::Command,
};

/// Limits the output for each expected line. A signature has 128 digits.
const MAX_LINE_BYTES: usize = 256;

pub struct CommandSigner {
    program: String,
    public_key: PublicKey,
}

impl CommandSigner {
    pub async fn connect(program: &str) -> anyhow::Result<Self> {
        let public_key = run_program(program, "public-key", String::new(), 1).await?.remove(0);
        Ok(Self { program: program.to_owned(), public_key })
    }
}

impl Signer for CommandSigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [Vec<u8>],
    ) -> BoxFuture<'a, Result<Vec<Signature>, SignerError>> {
        let input = String::from_iter(messages.iter().map(|message| hex::encode(message) + "\n"));
        Box::pin(async move {
            let result = run_program(&self.program, "sign", input, messages.len()).await;
            result.map_err(|error| format!("{error:#}").into())
        })
    }
}

/// Returns the `line_count` values that `program` prints. Errors quote no output, which could be a secret.
async fn run_program<T: FromStr>(
    program: &str,
    argument: &str,
    input: String,
    line_count: usize,
) -> anyhow::Result<Vec<T>> {
    let mut command = Command::new(program);
    command.arg(argument).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().with_context(|| format!("cannot start {program:?}"))?;
    let (mut stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
    // A program that exits without reading its input is reported by its status or its output.
    let write_input = async move { drop(stdin.write_all(input.as_bytes()).await) };
    let read_output = async move {
        let mut output = Vec::new();
        let max_bytes = (line_count * MAX_LINE_BYTES) as u64;
        stdout.take(max_bytes).read_to_end(&mut output).await.map(|_| output)
    };
    let output = tokio::join!(write_input, read_output).1?;
    let status = child.wait().await?;
    ensure!(status.success(), "`{program} {argument}` failed with {status}");
    let text = String::from_utf8_lossy(&output);
    let values = Option::<Vec<T>>::from_iter(text.lines().map(|line| line.trim().parse().ok()));
    values.filter(|values| values.len() == line_count).ok_or_else(|| {
        let digit_count = 2 * size_of::<T>();
        anyhow!("expected {line_count} line(s) of {digit_count} hexadecimal digits from `{program} {argument}`")
    })
}
