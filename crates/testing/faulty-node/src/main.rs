//! The production node with an [`Attacker`] between its protocol and its transport.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, bail};
use basalt_attacks::{Attack, Attacker, Outgoing};
use basalt_config::{ConfigOverride, Home, NodeRole, ProcessLock};
use basalt_node::MessageFilter;
use basalt_protocol::{Message, Node};
use basalt_types::PeerId;
use clap::Parser;

/// Runs a validator of a test network that attacks its throughput, until SIGINT or SIGTERM.
#[derive(Parser)]
struct Arguments {
    /// The home of a stopped validator.
    #[arg(long)]
    home: PathBuf,
    /// What the validator does.
    #[arg(long, required = true, value_delimiter = ',')]
    attacks: Vec<Attack>,
    /// Overrides a config.toml value; repeatable.
    #[arg(long = "set", value_name = "TABLE.KEY=VALUE")]
    overrides: Vec<ConfigOverride>,
}

struct AttackFilter(Attacker);

impl MessageFilter for AttackFilter {
    fn admit_message(&mut self, node: &Node, message: &Message) -> bool {
        self.0.admit_message(node, message)
    }

    fn rewrite_message(
        &mut self,
        node: &Node,
        now: Duration,
        recipients: Vec<PeerId>,
        message: Message,
    ) -> Vec<(Duration, Vec<PeerId>, Message)> {
        let rewritten = self.0.rewrite_message(node, now, recipients, message).into_iter();
        rewritten
            .map(|Outgoing { delay, recipients, message }| (delay, recipients, message))
            .collect()
    }
}

fn main() -> Result<()> {
    let Arguments { home, attacks, overrides } = Arguments::parse();
    let home = Home::new(home);
    let loaded_home = home.load(&overrides)?;
    let _lock = ProcessLock::acquire(&home.lock_path())?;
    let NodeRole::Validator { id, .. } = loaded_home.role else {
        bail!("--home {} belongs to an observer, expected a validator", home.path().display());
    };
    tracing_subscriber::fmt().with_ansi(false).with_writer(std::io::stderr).init();
    let attacker = Attacker::new(id, loaded_home.network_key.to_secret_key(), attacks, 1);
    Ok(basalt_node::run_filtered_node(
        loaded_home,
        |_, _| Ok(()),
        Some(Box::new(AttackFilter(attacker))),
    )?)
}
