//! The production node with an [`Attacker`] between its protocol and its transport.

mod forgery;

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, bail};
use basalt_attacks::{Attack, Attacker, Outgoing};
use basalt_config::{ConfigOverride, Home, NodeRole, ProcessLock};
use basalt_node::MessageFilter;
use basalt_protocol::{Message, Node};
use basalt_types::{PeerId, SecretKey, ValidatorId};
use clap::Parser;

use crate::forgery::Forgery;

/// Runs a validator of a test network that attacks its throughput or forges messages, until SIGINT or SIGTERM.
#[derive(Parser)]
struct Arguments {
    /// The home of a stopped validator.
    #[arg(long)]
    home: PathBuf,
    /// What the validator does.
    #[arg(long, required_unless_present = "forgeries", value_delimiter = ',')]
    attacks: Vec<Attack>,
    /// What the validator falsifies.
    #[arg(long, value_delimiter = ',')]
    forgeries: Vec<Forgery>,
    /// Overrides a config.toml value; repeatable.
    #[arg(long = "set", value_name = "TABLE.KEY=VALUE")]
    overrides: Vec<ConfigOverride>,
}

struct AttackFilter {
    attacker: Attacker,
    forgeries: Vec<Forgery>,
    id: ValidatorId,
    network_key: SecretKey,
}

impl MessageFilter for AttackFilter {
    fn admit_message(&mut self, node: &Node, message: &Message) -> bool {
        self.attacker.admit_message(node, message)
    }

    fn rewrite_message(
        &mut self,
        node: &Node,
        now: Duration,
        recipients: Vec<PeerId>,
        message: Message,
    ) -> Vec<(Duration, Vec<PeerId>, Message)> {
        let rewritten = self.attacker.rewrite_message(node, now, recipients, message).into_iter();
        let forge_message = |Outgoing { delay, recipients, mut message }| {
            for forgery in &self.forgeries {
                forgery.forge_message(node, (self.id, &self.network_key), &mut message);
            }
            (delay, recipients, message)
        };
        rewritten.map(forge_message).collect()
    }
}

fn main() -> Result<()> {
    let Arguments { home, attacks, forgeries, overrides } = Arguments::parse();
    let home = Home::new(home);
    let loaded_home = home.load(&overrides)?;
    let _lock = ProcessLock::acquire(&home.lock_path())?;
    let NodeRole::Validator { id, .. } = loaded_home.role else {
        bail!("--home {} belongs to an observer, expected a validator", home.path().display());
    };
    tracing_subscriber::fmt().with_ansi(false).with_writer(std::io::stderr).init();
    let attacker = Attacker::new(id, loaded_home.network_key.to_secret_key(), attacks, 1);
    let network_key = loaded_home.network_key.to_secret_key();
    Ok(basalt_node::run_filtered_node(
        loaded_home,
        |_, _| Ok(()),
        Some(Box::new(AttackFilter { attacker, forgeries, id, network_key })),
    )?)
}
