//! A signer whose Ed25519 key is in a PKCS#11 token, named by an RFC 7512 URI.

use std::{collections::HashMap, env, fs, sync::mpsc, thread};

use anyhow::{Context, anyhow, bail, ensure};
use basalt_client::{Signer, SignerError};
use basalt_types::{PublicKey, Signature};
use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    types::AuthPin,
};
use futures::future::BoxFuture;
use percent_encoding::percent_decode_str;
use tokio::sync::oneshot;

const PIN_VARIABLE: &str = "BASALT_PKCS11_PIN";
const ATTRIBUTE_NAMES: [&str; 9] = [
    "token",
    "serial",
    "manufacturer",
    "model",
    "object",
    "id",
    "type",
    "module-path",
    "pin-source",
];

/// The decoded attributes of a URI. Errors quote no value, which could be a PIN.
#[derive(Debug, PartialEq)]
struct KeyUri(HashMap<&'static str, Vec<u8>>);

impl KeyUri {
    /// Parses the text after `pkcs11:`.
    fn parse(text: &str) -> anyhow::Result<Self> {
        let mut attributes = HashMap::new();
        for pair in text.split([';', '?', '&']).filter(|pair| !pair.is_empty()) {
            let (name, value) = pair.split_once('=').unwrap_or_default();
            ensure!(
                name != "pin-value",
                "other users can read pin-value in the process list; use pin-source=FILE or {PIN_VARIABLE}"
            );
            let name =
                ATTRIBUTE_NAMES.into_iter().find(|&known| known == name).with_context(|| {
                    format!(
                        "the URI has an unknown attribute, expected one of {}",
                        ATTRIBUTE_NAMES.join(", ")
                    )
                })?;
            let previous = attributes.insert(name, percent_decode_str(value).collect());
            ensure!(previous.is_none(), "the URI repeats the attribute {name}");
        }
        Ok(Self(attributes))
    }

    fn get_text(&self, name: &str) -> Option<String> {
        self.0.get(name).map(|value| String::from_utf8_lossy(value).into_owned())
    }

    fn read_pin(&self) -> anyhow::Result<Option<AuthPin>> {
        let Some(source) = self.get_text("pin-source") else {
            return Ok(env::var(PIN_VARIABLE).ok().map(AuthPin::from));
        };
        let text = fs::read_to_string(source.strip_prefix("file:").unwrap_or(&source));
        Ok(Some(text.context("cannot read pin-source")?.trim_end_matches(['\r', '\n']).into()))
    }
}

/// A session that is logged in, with one key pair.
struct TokenKey {
    session: Session,
    private_key: ObjectHandle,
    public_key: PublicKey,
}

impl TokenKey {
    fn open(uri: &KeyUri) -> anyhow::Result<Self> {
        let module_path = uri.get_text("module-path").context("the URI lacks module-path")?;
        let module = Pkcs11::new(module_path)?;
        module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?;
        let mut tokens = Vec::new();
        for slot in module.get_slots_with_initialized_token()? {
            let info = module.get_token_info(slot)?;
            let values = [info.label(), info.serial_number(), info.manufacturer_id(), info.model()];
            let is_match = ["token", "serial", "manufacturer", "model"]
                .into_iter()
                .zip(values)
                .all(|(name, value)| uri.get_text(name).is_none_or(|expected| expected == value));
            if is_match {
                tokens.push((slot, info));
            }
        }
        // A PIN is tried on no other token, because wrong ones lock it.
        let [(slot, info)] = &tokens[..] else {
            bail!("{} tokens match the URI, expected 1", tokens.len())
        };
        let (session, pin) = (module.open_ro_session(*slot)?, uri.read_pin()?);
        if pin.is_some() || info.login_required() {
            ensure!(
                pin.is_some() || info.protected_authentication_path(),
                "the token needs a PIN; use pin-source=FILE or {PIN_VARIABLE}"
            );
            session.login(UserType::User, pin.as_ref())?;
        }
        let private_key = find_key(&session, uri, ObjectClass::PRIVATE_KEY)?;
        let public_key = find_key(&session, uri, ObjectClass::PUBLIC_KEY)?;
        // Tokens return the point with or without the header of a DER octet string.
        let point = match &session.get_attributes(public_key, &[AttributeType::EcPoint])?[..] {
            [Attribute::EcPoint(point)] if matches!(point.len(), 32 | 34) => {
                point.last_chunk().copied()
            }
            _ => None,
        };
        let public_key = PublicKey(point.context("the public key is no Ed25519 point")?);
        Ok(Self { session, private_key, public_key })
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, SignerError> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let bytes = self.session.sign(&mechanism, self.private_key, message)?;
        let describe_length =
            |bytes: Vec<u8>| format!("the signature has {} bytes, expected 64", bytes.len());
        Ok(Signature(bytes.try_into().map_err(describe_length)?))
    }
}

fn find_key(session: &Session, uri: &KeyUri, class: ObjectClass) -> anyhow::Result<ObjectHandle> {
    let mut template = vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
    template.extend(uri.0.get("object").cloned().map(Attribute::Label));
    template.extend(uri.0.get("id").cloned().map(Attribute::Id));
    match session.find_objects(&template)?[..] {
        [handle] => Ok(handle),
        ref handles => {
            bail!("{} Ed25519 objects of class {class} match the URI, expected 1", handles.len())
        }
    }
}

type SigningRequest = (Vec<Vec<u8>>, oneshot::Sender<Result<Vec<Signature>, SignerError>>);

/// A thread of its own makes the blocking calls, so that a token that hangs only causes a timeout.
pub struct TokenSigner {
    public_key: PublicKey,
    requests: mpsc::Sender<SigningRequest>,
}

impl TokenSigner {
    /// Logs in to the token that the text after `pkcs11:` names.
    pub async fn connect(uri: &str) -> anyhow::Result<Self> {
        let uri = KeyUri::parse(uri)?;
        let (requests, request_receiver) = mpsc::channel::<SigningRequest>();
        let (key_sender, key_receiver) = oneshot::channel();
        thread::spawn(move || match TokenKey::open(&uri) {
            Err(error) => drop(key_sender.send(Err(error))),
            Ok(key) => {
                let _ = key_sender.send(Ok(key.public_key));
                for (messages, reply) in request_receiver {
                    let _ = reply
                        .send(messages.iter().map(|message| key.sign_message(message)).collect());
                }
                // The process is exiting, and the module's exit handlers may already have run.
                std::mem::forget(key);
            }
        });
        let public_key =
            key_receiver.await.map_err(|_| anyhow!("the token's thread has ended"))??;
        Ok(Self { public_key, requests })
    }
}

impl Signer for TokenSigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [Vec<u8>],
    ) -> BoxFuture<'a, Result<Vec<Signature>, SignerError>> {
        Box::pin(async move {
            let (reply, reply_receiver) = oneshot::channel();
            self.requests.send((messages.to_vec(), reply))?;
            reply_receiver.await?
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_attributes_and_quotes_no_value_in_errors() {
        let uri = KeyUri::parse("token=My%20token;id=%01%ff?module-path=/a.so").unwrap();
        let expected = [("token", &b"My token"[..]), ("id", &[1, 255]), ("module-path", b"/a.so")];
        assert_eq!(
            uri.0,
            expected.into_iter().map(|(name, value)| (name, value.to_vec())).collect()
        );
        for (text, expected) in [
            ("token=a?pin-value=4711", "process list"),
            ("token=a?pin=4711", "unknown attribute"),
            ("4711", "unknown attribute"),
            ("token=4711;token=a", "repeats the attribute token"),
        ] {
            let message = KeyUri::parse(text).unwrap_err().to_string();
            assert!(message.contains(expected) && !message.contains("4711"), "{message}");
        }
    }
}
