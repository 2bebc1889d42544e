//! The currencies file and the opening-balances file of `genesis create`.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use basalt_files::{AmountNotation, CsvReader, CsvRow, PublicKeyError, parse_amount};
use basalt_genesis::{CurrencyPlan, UserAccounts};
use basalt_runtime::Account;
use basalt_types::{
    AccountId, Amount, Currency, CurrencyId, MAX_CURRENCY_COUNT, ProvenKey, PublicKey, Signature,
};
use rayon::prelude::*;

/// Number of proofs of possession that are kept until all cores verify them.
const PROOF_BATCH_SIZE: usize = 65_536;

/// Reads a CSV file with the columns `code`, `decimals`, `supply` and `treasury_key`.
pub fn read_currencies(path: &Path) -> Result<Vec<CurrencyPlan>> {
    let mut reader = CsvReader::open(path, &["code", "decimals", "supply", "treasury_key"], &[])?;
    let (mut plans, mut notation) = (Vec::new(), AmountNotation::new(reader.get_separator()));
    while let Some(row) = reader.read_row()? {
        let mut currency = Currency {
            code: row.get("code").to_ascii_uppercase(),
            decimals: row.parse("decimals")?,
            supply: Amount::default(),
            treasury: AccountId::default(),
        };
        currency.supply = row.parse_with("supply", |text| parse_amount(text, &currency))?;
        row.check_split_amount("supply", &currency, "treasury_key", is_public_key)?;
        notation.add_amount(row.line(), row.get("supply"), &currency);
        let treasury_key = basalt_files::parse_public_key(row.get("treasury_key"))
            .with_context(|| format!("{}: line {}: treasury_key", path.display(), row.line()))?;
        plans.push(CurrencyPlan { currency, treasury_key: treasury_key.public_key() });
    }
    notation.check_consistency().with_context(|| path.display().to_string())?;
    ensure!(
        (1..=MAX_CURRENCY_COUNT).contains(&plans.len()),
        "{} lists {} currencies, expected 1 to {MAX_CURRENCY_COUNT}",
        path.display(),
        plans.len()
    );
    Ok(plans)
}

fn is_public_key(text: &str) -> bool {
    basalt_files::decode_public_key(text).is_ok()
}

struct BalanceRow {
    account: AccountId,
    currency: CurrencyId,
    amount: Amount,
    public_key: PublicKey,
    line: u64,
}

/// The user accounts of a production genesis.
#[derive(Default)]
pub struct OpeningBalances {
    /// Sorted by account and currency. Account numbers start at 0 and have no gap.
    rows: Vec<BalanceRow>,
}

impl OpeningBalances {
    /// Reads a CSV file with one row per account and currency, in any order.
    pub fn read(path: &Path, currencies: &[CurrencyPlan]) -> Result<Self> {
        let mut reader =
            CsvReader::open(path, &["account", "public_key", "currency", "amount"], &[])?;
        let (mut rows, mut notation) = (Vec::new(), AmountNotation::new(reader.get_separator()));
        let mut proofs = Vec::new();
        while let Some(row) = reader.read_row()? {
            let (balance, proof) = parse_row(row, currencies)?;
            let currency = &currencies[usize::from(balance.currency.0)].currency;
            row.check_split_amount("amount", currency, "public_key", is_public_key)?;
            notation.add_amount(row.line(), row.get("amount"), currency);
            rows.push(balance);
            proofs.push(proof);
            if proofs.len() == PROOF_BATCH_SIZE {
                verify_last_keys(&rows, std::mem::take(&mut proofs))?;
            }
        }
        verify_last_keys(&rows, proofs)?;
        notation.check_consistency().with_context(|| path.display().to_string())?;
        ensure!(
            !rows.is_empty(),
            "{} lists no account; omit --balances for a genesis without user accounts",
            path.display()
        );
        rows.par_sort_unstable_by_key(|row| (row.account, row.currency, row.line));
        check_rows(&rows).with_context(|| path.display().to_string())?;
        Ok(Self { rows })
    }

    fn create_account(&self, id: AccountId) -> Account {
        // Every account has a row, so only rows of additional currencies can displace this one's.
        let additional_count = self.rows.len() - self.count_accounts() as usize;
        let candidates = &self.rows[id.0 as usize..];
        let rows =
            &candidates[candidates[..additional_count].partition_point(|row| row.account < id)..];
        let own_rows = rows.iter().take_while(|row| row.account == id);
        Account::new(rows[0].public_key, own_rows.map(|row| (row.currency, row.amount)))
    }
}

fn parse_row(row: &CsvRow, currencies: &[CurrencyPlan]) -> Result<(BalanceRow, Signature)> {
    let code = row.get("currency");
    let index = currencies
        .iter()
        .position(|plan| plan.currency.code.eq_ignore_ascii_case(code))
        .ok_or_else(|| row.build_error("currency", "the currencies file has no such code"))?;
    // The usual error would quote the cell, which may hold a secret key.
    let (public_key, proof) = basalt_files::decode_public_key(row.get("public_key"))
        .map_err(|error| anyhow::anyhow!("line {}: public_key: {error}", row.line()))?;
    let balance = BalanceRow {
        account: row.parse_with("account", parse_account)?,
        currency: CurrencyId(index as u8),
        amount: row.parse_with("amount", |text| parse_amount(text, &currencies[index].currency))?,
        public_key,
        line: row.line(),
    };
    Ok((balance, proof))
}

/// Checks the keys of the last `rows` against `proofs`.
fn verify_last_keys(rows: &[BalanceRow], proofs: Vec<Signature>) -> Result<()> {
    let pairs = rows[rows.len() - proofs.len()..].par_iter().zip(proofs);
    match pairs.find_first(|(row, proof)| ProvenKey::new(row.public_key, *proof).is_none()) {
        Some((row, _)) => bail!("line {}: public_key: {}", row.line, PublicKeyError::InvalidProof),
        None => Ok(()),
    }
}

/// Parses an account number, or an account id with check digits.
fn parse_account(text: &str) -> Result<AccountId> {
    if text.starts_with(char::is_alphabetic) {
        return Ok(text.parse()?);
    }
    text.parse()
        .map(AccountId)
        .context("expected an account number of digits only, or an account id")
}

fn check_rows(sorted_rows: &[BalanceRow]) -> Result<()> {
    let accounts = sorted_rows.chunk_by(|left, right| left.account == right.account);
    for (number, rows) in (0..).zip(accounts) {
        ensure!(
            rows[0].account.0 == number,
            "account {number} has no row, but line {} has account {}; numbers must start at 0 and have no gap",
            rows[0].line,
            rows[0].account.0
        );
        for [left, right] in rows.array_windows() {
            let conflict = if left.public_key != right.public_key {
                "different values of public_key"
            } else if left.currency == right.currency {
                "two balances in one currency"
            } else {
                continue;
            };
            bail!("lines {} and {} give account {number} {conflict}", left.line, right.line);
        }
    }
    Ok(())
}

impl UserAccounts for OpeningBalances {
    fn count_accounts(&self) -> u64 {
        self.rows.last().map_or(0, |row| row.account.0 + 1)
    }

    fn sum_balances(&self, currency: CurrencyId) -> u128 {
        let rows = self.rows.iter().filter(|row| row.currency == currency);
        rows.map(|row| u128::from(row.amount.0)).sum()
    }

    fn create_accounts(&self, ids: &[AccountId]) -> Vec<Account> {
        ids.par_iter().map(|&id| self.create_account(id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::SecretKey;

    use super::*;

    /// Creates rows given as account number, key seed and currency.
    fn create_rows(fields: &[(u64, u8, u8)]) -> Vec<BalanceRow> {
        let create_row = |(&(account, seed, currency), line)| BalanceRow {
            account: AccountId(account),
            currency: CurrencyId(currency),
            amount: Amount(line),
            public_key: SecretKey::from_seed(&[seed; 32]).get_public_key(),
            line,
        };
        fields.iter().zip(2..).map(create_row).collect()
    }

    fn check_fields(fields: &[(u64, u8, u8)]) -> Result<(), String> {
        check_rows(&create_rows(fields)).map_err(|error| error.to_string())
    }

    #[test]
    fn creates_each_account_from_its_own_rows_for_all_currency_combinations() {
        for combination in 0..7u32.pow(3) {
            let get_mask = |account: u8| combination / 7u32.pow(account.into()) % 7 + 1;
            let list_fields = |account: u8| {
                let currencies =
                    (0..3).filter(move |currency| get_mask(account) >> currency & 1 == 1);
                currencies.map(move |currency| (account.into(), account + 1, currency))
            };
            let fields: Vec<_> = (0..3).flat_map(list_fields).collect();
            let balances = OpeningBalances { rows: create_rows(&fields) };
            for rows in balances.rows.chunk_by(|left, right| left.account == right.account) {
                let expected = Account::new(
                    rows[0].public_key,
                    rows.iter().map(|row| (row.currency, row.amount)),
                );
                assert_eq!(balances.create_account(rows[0].account), expected, "{fields:?}");
            }
        }
    }

    #[test]
    fn refuses_an_amount_or_a_supply_that_a_comma_has_split_into_the_next_column() {
        let key = ProvenKey::from_secret_key(&SecretKey::from_seed(&[1; 32]));
        let (key, file) =
            (basalt_files::format_public_key(key), tempfile::NamedTempFile::new().unwrap());
        let read_files = |supply: &str, amount: &str| {
            let text = format!("code,decimals,treasury_key,supply,note\nUSD,2,{key},{supply}\n");
            std::fs::write(&file, text).unwrap();
            let currencies = read_currencies(file.path())?;
            let text = format!("account,public_key,currency,amount,note\n0,{key},USD,{amount}\n");
            std::fs::write(&file, text).unwrap();
            anyhow::Ok(OpeningBalances::read(file.path(), &currencies)?.rows[0].amount)
        };
        assert_eq!(read_files("9000.00,", "1250.00,vip").unwrap(), Amount(125_000));
        let text = format!("code,decimals,supply,treasury_key,note\nUSD,2,500.00,{key},x\n");
        std::fs::write(&file, text).unwrap();
        assert_eq!(read_currencies(file.path()).unwrap()[0].currency.supply, Amount(50_000));
        for (supply, amount, expected) in [
            ("9000.00,", "1,250.00", "1,250.00"),
            ("9000.00,", "12,50", "12,50"),
            ("9,000.00", "1.00,", "9,000.00"),
        ] {
            let message = read_files(supply, amount).unwrap_err().to_string();
            assert!(message.contains(&format!("also reads as {expected}")), "{message}");
        }
    }

    #[test]
    fn rejects_gaps_and_conflicts() {
        assert_eq!(check_fields(&[(0, 1, 0), (0, 1, 1), (1, 2, 0)]), Ok(()));
        let cases = [
            ((2, 2, 0), "account 1 has no row, but line 3 has account 2"),
            ((0, 2, 1), "lines 2 and 3 give account 0 different values of public_key"),
            ((0, 1, 0), "lines 2 and 3 give account 0 two balances in one currency"),
        ];
        for (second_row, expected) in cases {
            let message = check_fields(&[(0, 1, 0), second_row]).unwrap_err();
            assert!(message.starts_with(expected), "{message}");
        }
    }

    #[test]
    fn rejects_a_key_with_the_proof_of_another() {
        let proof = ProvenKey::from_secret_key(&SecretKey::from_seed(&[2; 32])).proof();
        let rows = create_rows(&[(0, 1, 0), (1, 2, 0), (2, 3, 0)]);
        verify_last_keys(&rows[..2], vec![proof]).unwrap();
        let message = verify_last_keys(&rows, vec![proof; 2]).unwrap_err().to_string();
        assert_eq!(message, format!("line 4: public_key: {}", PublicKeyError::InvalidProof));
    }

    #[test]
    fn rejects_a_period_that_may_group_thousands() {
        let key = basalt_files::format_public_key(ProvenKey::from_secret_key(
            &SecretKey::from_seed(&[1; 32]),
        ));
        let file = tempfile::NamedTempFile::new().unwrap();
        let write_rows = |amount: &str| {
            let header = "code;decimals;supply;treasury_key;account;public_key;currency;amount";
            let row = format!("KWD;3;{amount};{key};0;{key};KWD;{amount}");
            std::fs::write(&file, format!("{header}\n{row}\n")).unwrap();
        };
        write_rows("3000");
        let plans = read_currencies(file.path()).unwrap();
        OpeningBalances::read(file.path(), &plans).unwrap();
        write_rows("3.000");
        let errors =
            [read_currencies(file.path()).err(), OpeningBalances::read(file.path(), &plans).err()];
        for error in errors {
            assert!(format!("{:#}", error.unwrap()).contains("line 2: the period in the amount"));
        }
    }
}
