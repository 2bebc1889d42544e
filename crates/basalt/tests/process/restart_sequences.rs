//! Seeded sequences of three restarts, with lost disks, replaced machines and damaged backups.

use std::collections::BTreeSet;
use std::fs;

use basalt_types::Height;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::epochs::NETWORK;
use crate::harness::Network;
use crate::network_restore::*;
use crate::restart_evidence::*;

const RESTART_COUNT: usize = 3;

/// The height and the amount of each payment of one branch. The amounts are distinct powers of two.
type Payments = Vec<(Height, u64)>;

struct Scenario {
    rng: StdRng,
    network: Network,
    payments: Payments,
    backups: Vec<(String, Payments)>,
    /// The accounts that any branch has opened.
    accounts: BTreeSet<String>,
}

impl Scenario {
    async fn send_transactions(&mut self) {
        let index = self.accounts.len();
        let (account, _) = open_account(&self.network, &format!("owner-{index}"));
        assert!(self.accounts.insert(account.clone()), "{account} has two owners");
        let status = self.network.ledger.send_transfer(0, 2, 1 << index).await;
        self.payments.push((status.debit_height.unwrap(), 1 << index));
    }

    /// Runs `command`, and names the lower height if it refuses to undo more than its restart states.
    fn run_step(&self, command: &str, stated_height: &mut Height) {
        let output = self.network.workspace.create_command(command).output().unwrap();
        if !output.status.success() {
            let stderr = String::from_utf8_lossy(&output.stderr);
            let (_, height) = stderr.trim().rsplit_once("--undo-above ").expect(&stderr);
            *stated_height = height.parse().unwrap();
            self.network.workspace.run_command(&format!("{command} --undo-above {height}"));
        }
    }

    async fn restart_chain(&mut self, name: &str) {
        self.network.stop_all_nodes().await;
        let (backup, kept) = self.backups.choose(&mut self.rng).unwrap().clone();
        let (homes, workspace) = (list_homes(&self.network), &self.network.workspace);
        if self.rng.random() {
            let _ = fs::remove_file(workspace.resolve_path(&format!("{backup}/store/restarts")));
        }
        // Without its vote record, a validator with a third of stake would halt the chain.
        let validators = &self.network.ledger.spec.genesis().validators;
        let total_stake = validators.iter().map(|validator| validator.stake).sum::<u64>();
        let indexes = (0..homes.len()).filter(|&index| 3 * validators[index].stake < total_stake);
        let index = *Vec::from_iter(indexes).choose(&mut self.rng).unwrap();
        let (replaced_home, saved) = (&homes[index], format!("{name}-home"));
        save_home(&self.network, replaced_home, &saved);
        for home in homes.iter().filter(|_| self.rng.random()) {
            delete_data(&self.network, home);
        }
        workspace.run_command(&format!(
            "recovery propose --dir {backup} --output {name} --pause-blocks 0"
        ));
        let mut height = read_last_height(&self.network, &backup);
        self.run_step(&format!("recovery approve {name} --home {}", homes.join(" ")), &mut height);
        let format_join = |home| format!("recovery join {name} --home {home} --dir {backup}");
        homes.iter().for_each(|home| self.run_step(&format_join(home), &mut height));
        self.run_step(&format!("recovery accept {name} {NETWORK}"), &mut height);
        accept_restart(&mut self.network, name);
        let list_through = |payments: &Payments| {
            Vec::from_iter(payments.iter().copied().filter(|payment| payment.0 <= height))
        };
        assert_eq!(list_through(&kept), list_through(&self.payments), "through height {height}");

        self.network.start_nodes(list_validators(&self.network)).await;
        let expected = kept.iter().map(|payment| payment.1).sum::<u64>();
        assert_eq!(self.network.ledger.get_balance_changes([2]).await, [expected as i64]);
        self.payments = kept;
        let old_data = list_paths(&self.network, &homes[0], "data.before-");
        let (workspace, reopen) = (&self.network.workspace, format!("recovery reopen {NETWORK}"));
        let mut command = workspace.create_command(&format!("{reopen} --replaced-data {old_data}"));
        if !command.output().unwrap().status.success() {
            let rows = String::from_iter(self.accounts.iter().map(|one| format!("{one},\n")));
            workspace.write_file("issued.csv", format!("account,public_key\n{rows}"));
            workspace.run_command(&format!("{reopen} --accounts issued.csv"));
        }

        self.network.stop_node(index).await;
        replace_home(&self.network, replaced_home, &saved);
        self.run_step(&format_join(replaced_home), &mut height);
        assert!(!has_vote_record(&self.network, replaced_home));
        self.network.start_nodes([index]).await;
    }
}

async fn run_scenario(seed: u64) {
    println!("seed={seed}");
    let mut scenario = Scenario {
        rng: StdRng::seed_from_u64(seed),
        network: start_small_network(FAST_BLOCKS).await,
        payments: Vec::new(),
        backups: Vec::new(),
        accounts: BTreeSet::new(),
    };
    for index in 0..RESTART_COUNT {
        for name in ["early", "late"].map(|name| format!("{name}-{index}")) {
            export_backup(&scenario.network, &name);
            scenario.backups.push((name, scenario.payments.clone()));
            scenario.send_transactions().await;
        }
        scenario.network.ledger.select_node(0).wait_for_blocks(2).await;
        scenario.restart_chain(&format!("restart-{index}.json")).await;
    }
    scenario.send_transactions().await;
}

#[tokio::test]
async fn restarts_undo_only_what_they_state_with_seed_1() {
    run_scenario(1).await;
}

#[tokio::test]
async fn restarts_undo_only_what_they_state_with_seed_2() {
    run_scenario(2).await;
}
