//! The symmetric signatures of the Standard Webhooks specification.

use anyhow::{Context, ensure};
use aws_lc_rs::hmac;
use base64::{Engine, engine::general_purpose::STANDARD};

/// The signing secrets. There are several while the receiver changes its secret.
pub struct Secrets(Vec<hmac::Key>);

impl Secrets {
    /// Parses one secret for each line. An error quotes nothing of `text`.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        const EXPECTED: &str = "expected lines with whsec_ and 24 to 64 bytes in base64";
        let parse_key = |line: &str| {
            let bytes = STANDARD.decode(line.strip_prefix("whsec_")?).ok()?;
            (24..=64).contains(&bytes.len()).then(|| hmac::Key::new(hmac::HMAC_SHA256, &bytes))
        };
        let keys: Vec<_> =
            text.split_whitespace().map(parse_key).collect::<Option<_>>().context(EXPECTED)?;
        ensure!(!keys.is_empty(), EXPECTED);
        Ok(Self(keys))
    }

    /// Returns the value of the header `webhook-signature`.
    pub fn sign_message(&self, id: &str, timestamp_seconds: u64, body: &str) -> String {
        let content = format!("{id}.{timestamp_seconds}.{body}");
        let sign = |key| format!("v1,{}", STANDARD.encode(hmac::sign(key, content.as_bytes())));
        Vec::from_iter(self.0.iter().map(sign)).join(" ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_the_test_vector_of_the_standard_webhooks_libraries() {
        let secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\r\n";
        let expected = "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=";
        let sign = |text: &str| {
            let (id, body) = ("msg_p5jXN8AQM9LWM0D4loKWxJek", r#"{"test": 2432232314}"#);
            Secrets::parse(text).unwrap().sign_message(id, 1_614_265_330, body)
        };
        assert_eq!(sign(secret), expected);
        assert_eq!(sign(&secret.repeat(2)), format!("{expected} {expected}"));
    }

    #[test]
    fn accepts_only_prefixed_secrets_of_24_to_64_bytes() {
        for (byte_count, expected) in [(23, false), (24, true), (64, true), (65, false)] {
            let text = format!("whsec_{}", STANDARD.encode(vec![7; byte_count]));
            assert_eq!(Secrets::parse(&text).is_ok(), expected, "{byte_count}");
        }
        for text in ["", "whsec_", "whsec_!", &STANDARD.encode([7; 32])] {
            assert!(Secrets::parse(text).is_err(), "{text}");
        }
    }
}
