//! A signer whose Ed25519 key is in a PKCS#11 token, named by an RFC 7512 URI.

use std::{collections::HashMap, env, fs, sync::mpsc, thread, time::Duration};

use anyhow::{Context, anyhow, bail, ensure};
use basalt_client::{Signer, SignerError};
use basalt_types::{PublicKey, Signature};
use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Function, Pkcs11},
    error::{Error, Rv, RvError},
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
/// A command waits this long for the token to close its session.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const ATTRIBUTE_NAMES: [&str; 10] = [
    "slot-id",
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

/// Splits `text` at each `&` that precedes a known attribute. Any other `&` belongs to a value.
fn split_path_component(mut text: &str) -> Vec<&str> {
    let mut pairs = Vec::new();
    let starts_attribute = |text: &str| {
        text.split_once('=')
            .is_some_and(|(name, _)| name == "pin-value" || ATTRIBUTE_NAMES.contains(&name))
    };
    while let Some((index, _)) =
        text.match_indices('&').find(|(index, _)| starts_attribute(&text[index + 1..]))
    {
        pairs.push(&text[..index]);
        text = &text[index + 1..];
    }
    pairs.push(text);
    pairs
}

impl KeyUri {
    /// Parses the text after `pkcs11:`.
    fn parse(text: &str) -> anyhow::Result<Self> {
        let mut attributes = HashMap::new();
        let (path, query) = text.split_once('?').unwrap_or((text, ""));
        let pairs = path.split(';').flat_map(split_path_component).chain(query.split(['&', ';']));
        for pair in pairs.filter(|pair| !pair.is_empty()) {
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

    /// An empty PIN, as from a missing secret, counts as none, because trying it would use up an attempt.
    fn read_pin(&self) -> anyhow::Result<Option<AuthPin>> {
        let text = match self.get_text("pin-source") {
            Some(source) => fs::read_to_string(source.strip_prefix("file:").unwrap_or(&source))
                .context("cannot read pin-source")?,
            None => env::var(PIN_VARIABLE).unwrap_or_default(),
        };
        let pin = text.trim_end_matches(['\r', '\n']);
        Ok((!pin.is_empty()).then(|| pin.into()))
    }
}

/// A session that is logged in, with one key pair.
struct TokenKey {
    session: Session,
    private_key: ObjectHandle,
    public_key: PublicKey,
    pin: Option<AuthPin>,
    /// The module's raw interface, if the key needs a login for each signature.
    raw_module: Option<cryptoki_sys::Pkcs11>,
}

/// Treats `harmless` as success. Initialization belongs to the process, and a login to the process and the token.
fn ignore_error(result: Result<(), Error>, harmless: RvError) -> Result<(), Error> {
    match result {
        Err(Error::Pkcs11(error, _)) if error == harmless => Ok(()),
        result => result,
    }
}

impl TokenKey {
    fn open(uri: &KeyUri) -> anyhow::Result<Self> {
        let module_path = uri.get_text("module-path").context("the URI lacks module-path")?;
        let module = Pkcs11::new(&module_path)?;
        // The module stays loaded, because its threads may run until the process exits.
        std::mem::forget(module.clone());
        let result = module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK));
        ignore_error(result, RvError::CryptokiAlreadyInitialized)?;
        let mut tokens = Vec::new();
        for slot in module.get_slots_with_initialized_token()? {
            let info = module.get_token_info(slot)?;
            let slot_id = slot.id().to_string();
            let values = [
                info.label(),
                info.serial_number(),
                info.manufacturer_id(),
                info.model(),
                &slot_id,
            ];
            let is_match = ["token", "serial", "manufacturer", "model", "slot-id"]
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
            ensure!(
                !info.user_pin_final_try(),
                "a wrong PIN would now lock the token; log in once with the token's own tool"
            );
            ignore_error(
                session.login(UserType::User, pin.as_ref()),
                RvError::UserAlreadyLoggedIn,
            )?;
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
        let attributes =
            session.get_attributes(private_key, &[AttributeType::AlwaysAuthenticate])?;
        let needs_logins = attributes.contains(&Attribute::AlwaysAuthenticate(true));
        // SAFETY: The library is already loaded, so this runs none of its initializers.
        #[allow(unsafe_code)]
        let raw_module = needs_logins.then(|| unsafe { cryptoki_sys::Pkcs11::new(&module_path) });
        Ok(Self { session, private_key, public_key, pin, raw_module: raw_module.transpose()? })
    }

    /// Opens the key of `uri` again if the token has ended the session, as after a failover.
    fn sign_or_reconnect(
        &mut self,
        uri: &KeyUri,
        message: &[u8],
    ) -> Result<Signature, SignerError> {
        use RvError::*;
        let bytes = match self.sign_message(message) {
            Err(Error::Pkcs11(
                SessionClosed | SessionHandleInvalid | UserNotLoggedIn | KeyHandleInvalid
                | ObjectHandleInvalid | DeviceRemoved | TokenNotPresent,
                _,
            )) => {
                *self = Self::open(uri)?;
                self.sign_message(message)?
            }
            result => result?,
        };
        let describe_length =
            |bytes: Vec<u8>| format!("the signature has {} bytes, expected 64", bytes.len());
        Ok(Signature(bytes.try_into().map_err(describe_length)?))
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let Some(module) = &self.raw_module else {
            return self.session.sign(&mechanism, self.private_key, message);
        };
        // `Session::sign` has no step for the login, and Ed25519 has no multi-part operation.
        self.session.sign_init(&mechanism, self.private_key)?;
        self.session.login(UserType::ContextSpecific, self.pin.as_ref())?;
        let (mut message, mut signature, mut length) = (message.to_vec(), vec![0; 64], 64);
        let mut functions = std::ptr::null_mut();
        // SAFETY: A module's function list is static, and both buffers have the stated lengths.
        #[allow(unsafe_code)]
        let status = unsafe {
            Rv::from(module.C_GetFunctionList(&mut functions))
                .into_result(Function::GetFunctionList)?;
            let sign = (*functions).C_Sign.ok_or(Error::NullFunctionPointer)?;
            let (data, data_length) = (message.as_mut_ptr(), message.len().try_into()?);
            sign(self.session.handle(), data, data_length, signature.as_mut_ptr(), &mut length)
        };
        Rv::from(status).into_result(Function::Sign)?;
        signature.truncate(length.try_into()?);
        Ok(signature)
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
    /// `None` ends the thread.
    requests: mpsc::Sender<Option<SigningRequest>>,
    /// Disconnects once the thread has closed its session.
    closure: std::sync::Mutex<mpsc::Receiver<()>>,
}

/// Some tokens keep the session of a process that has exited, and have few.
impl Drop for TokenSigner {
    fn drop(&mut self) {
        _ = self.requests.send(None);
        _ = self.closure.get_mut().map(|closure| closure.recv_timeout(CLOSE_TIMEOUT));
    }
}

impl TokenSigner {
    /// Logs in to the token that the text after `pkcs11:` names.
    pub async fn connect(uri: &str) -> anyhow::Result<Self> {
        let uri = KeyUri::parse(uri)?;
        let (requests, request_receiver) = mpsc::channel::<Option<SigningRequest>>();
        let (closure_sender, closure) = mpsc::channel();
        let (key_sender, key_receiver) = oneshot::channel();
        thread::spawn(move || match TokenKey::open(&uri) {
            Err(error) => drop(key_sender.send(Err(error))),
            Ok(mut key) => {
                let _ = key_sender.send(Ok(key.public_key));
                while let Ok(Some((messages, reply))) = request_receiver.recv() {
                    let messages = messages.iter().take_while(|_| !reply.is_closed());
                    let signatures =
                        messages.map(|message| key.sign_or_reconnect(&uri, message)).collect();
                    let _ = reply.send(signatures);
                }
                drop((key, closure_sender));
            }
        });
        let public_key =
            key_receiver.await.map_err(|_| anyhow!("the token's thread has ended"))??;
        Ok(Self { public_key, requests, closure: closure.into() })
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
            self.requests.send(Some((messages.to_vec(), reply)))?;
            reply_receiver.await?
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_attributes_and_quotes_no_value_in_errors() {
        let uri = KeyUri::parse("token=My%20R&D;id=%01%ff?module-path=/a.so").unwrap();
        let expected = [("token", &b"My R&D"[..]), ("id", &[1, 255]), ("module-path", b"/a.so")];
        assert_eq!(
            uri.0,
            expected.into_iter().map(|(name, value)| (name, value.to_vec())).collect()
        );
        assert_eq!(KeyUri::parse("token=My%20R&D&id=%01%ff&module-path=/a.so").unwrap(), uri);
        for (text, expected) in [
            ("token=a&pin-value=4711", "process list"),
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
