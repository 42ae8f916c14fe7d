//! A folder or an object store, behind a few calls that block.
//!
//! Credentials come from the environment, never from a URL, and no error that leaves this module quotes one.

use std::{
    collections::VecDeque,
    fs, io,
    os::unix::fs::{MetadataExt, lchown},
    path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::{
    BackoffConfig, ClientConfigKey, Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    azure::{AzureConfigKey, MicrosoftAzureBuilder},
    gcp::GoogleCloudStorageBuilder,
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use tokio::{
    runtime::{self, Runtime},
    task::JoinHandle,
};
use url::Url;

use crate::{object::Damage, transport::Connector};

/// For how long a request is repeated while the store is away or throttles it.
const RETRY_TIME: Duration = Duration::from_secs(15);
/// The longest pause between two attempts. It adds to the lag after an outage.
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// So many requests that carry little are under way at a time.
pub(crate) const SMALL_REQUESTS: usize = 16;
/// What a file system says of a bad sector or a bad checksum: `EIO`, `EBADMSG` and `EUCLEAN`.
const BAD_FILE: [i32; 3] = [5, 74, 117];
/// What a store says of an object that is in cold storage, or whose key is gone.
const BAD_OBJECT: [&str; 5] = [
    "InvalidObjectState",
    "BlobArchived",
    "KMS.DisabledException",
    "KMS.NotFoundException",
    "KMSInvalidStateException",
];
/// What either says if it has no room.
const FULL: [&str; 4] = ["No space left on device", "quota exceeded", "QuotaExceeded", "507 Insufficient Storage"];

#[derive(Clone)]
pub(crate) struct Store {
    pub(crate) name: String,
    /// The server or the account that the variables name. One URL may be another archive at each.
    pub(crate) endpoint: Option<String>,
    objects: Arc<dyn ObjectStore>,
    runtime: Arc<Runtime>,
}

/// A request has failed.
#[derive(Debug, thiserror::Error)]
#[error("{text}")]
pub(crate) struct StoreError {
    text: String,
    /// Whether the store has said that it does not allow this, or has no such bucket.
    pub(crate) is_refusal: bool,
    /// Whether it has no room. Then it has not refused.
    pub(crate) is_full: bool,
}

impl StoreError {
    /// Whether that is what an error is, which then says nothing about the archive.
    pub(crate) fn is_cause_of(error: &anyhow::Error) -> bool {
        StoreError::within(error).is_some()
    }

    /// The one that an error is, even as that of a reader or a writer.
    pub(crate) fn within(error: &anyhow::Error) -> Option<&StoreError> {
        error.downcast_ref().or_else(|| error.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref())
    }
}

impl From<Error> for StoreError {
    fn from(error: Error) -> StoreError {
        let text = error.to_string();
        // A listing's errors are all of one kind.
        let has_status = ["400 Bad Request", "401 Unauthorized", "403 Forbidden", "404 Not Found"];
        let is_refusal = !matches!(error, Error::Generic { .. }) || has_status.iter().any(|it| text.contains(it));
        let is_full = FULL.iter().any(|it| text.contains(it));
        StoreError { text: without_secrets(&text), is_refusal: is_refusal && !is_full, is_full }
    }
}

/// A query may have a signature, and a store's XML may repeat the key's id and the request's headers. Of that only the code stays.
fn without_secrets(text: &str) -> String {
    let (text, body) = text.split_once('<').unwrap_or((text, ""));
    let code = body.split_once("Code>").and_then(|(_, rest)| rest.split('<').next()).unwrap_or_default();
    let words = text.split_whitespace().map(|word| word.split('?').next().unwrap_or_default());
    Vec::from_iter(words.chain([code]).filter(|word| !word.is_empty())).join(" ")
}

/// A request that is under way.
pub(crate) struct Pending<T>(JoinHandle<Result<T, Error>>, Arc<Runtime>);

impl<T> Pending<T> {
    pub(crate) fn wait(self) -> Result<T> {
        self.1.block_on(self.0)?.map_err(|error| match error {
            Error::Generic { source, .. } if source.is::<Damage>() => {
                (*source.downcast::<Damage>().expect("its type is checked")).into()
            }
            error => StoreError::from(error).into(),
        })
    }
}

/// What the cluster and all messages call the archive at a URL.
pub(crate) fn name_of(url: &str) -> Result<String> {
    ensure!(!url.is_empty(), "name a folder, or a URL such as s3://BUCKET/PATH");
    if !url.contains("://") {
        return Ok(path::absolute(url)?.components().collect::<path::PathBuf>().display().to_string());
    }
    let parsed = Url::parse(url).context("the archive's URL is malformed")?;
    ensure!(
        parsed.username().is_empty() && parsed.password().or(parsed.query()).or(parsed.fragment()).is_none(),
        "an archive's URL has only a bucket and a path: give credentials and an endpoint in variables, such as AWS_ACCESS_KEY_ID"
    );
    match parsed.scheme() {
        "file" => name_of(&parsed.to_file_path().map_err(|()| anyhow!("write file:///PATH"))?.to_string_lossy()),
        "s3" | "gs" | "az" if parsed.has_host() => Ok(parsed.as_str().trim_end_matches('/').to_owned()),
        _ => bail!("an archive is a folder, or s3://BUCKET/PATH, gs://BUCKET/PATH or az://CONTAINER/PATH"),
    }
}

/// A bucket, and its endpoint.
fn connect(url: &Url) -> Result<(Box<dyn ObjectStore>, Option<String>), Error> {
    let backoff = BackoffConfig { max_backoff: MAX_BACKOFF, ..BackoffConfig::default() };
    let retry = RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: RETRY_TIME };
    // Whoever names such an endpoint means it.
    let is_plain = |endpoint: &Option<String>| endpoint.as_ref().is_some_and(|it| it.starts_with("http://"));
    let server = |endpoint: Option<String>| Some(Url::parse(&endpoint?).ok()?.origin().ascii_serialization());
    Ok(match url.scheme() {
        "s3" => {
            let mut builder =
                AmazonS3Builder::from_env().with_url(url.as_str()).with_retry(retry).with_http_connector(Connector);
            let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
            let endpoint = keys.iter().find_map(|it| builder.get_config_value(it));
            if is_plain(&endpoint) {
                builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp), "true");
            }
            (Box::new(builder.build()?), server(endpoint))
        }
        "az" => {
            let builder = MicrosoftAzureBuilder::from_env().with_url(url.as_str());
            let builder = builder.with_retry(retry).with_http_connector(Connector);
            let [endpoint, account] =
                [AzureConfigKey::Endpoint, AzureConfigKey::AccountName].map(|it| builder.get_config_value(&it));
            let builder = if is_plain(&endpoint) { builder.with_allow_http(true) } else { builder };
            (Box::new(builder.build()?), server(endpoint).or(account))
        }
        _ => {
            let builder = GoogleCloudStorageBuilder::from_env().with_url(url.as_str());
            (Box::new(builder.with_retry(retry).with_http_connector(Connector).build()?), None)
        }
    })
}

impl Store {
    pub(crate) fn open(url: &str, makes_folder: bool) -> Result<Store> {
        let name = name_of(url)?;
        let open = || -> Result<(Arc<dyn ObjectStore>, _)> {
            if !name.starts_with('/') {
                let url = Url::parse(&name)?;
                let (bucket, endpoint) = connect(&url).map_err(StoreError::from)?;
                return Ok((Arc::new(PrefixStore::new(bucket, Path::from_url_path(url.path())?)), endpoint));
            }
            if makes_folder {
                fs::create_dir_all(&name)?;
            }
            fs::read_dir(&name)?;
            let files = LocalFileSystem::new_with_prefix(&name)?.with_fsync(true).with_automatic_cleanup(true);
            Ok((Arc::new(files), None))
        };
        let (objects, endpoint) = open().with_context(|| format!("cannot open the archive {name}"))?;
        let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        Ok(Store { name, endpoint, objects, runtime: runtime.into() })
    }

    /// Its folder, unless it is an object store.
    fn folder(&self) -> Option<&path::Path> {
        self.name.starts_with('/').then(|| self.name.as_ref())
    }

    fn start<T: Send + 'static, F>(&self, request: impl FnOnce(Arc<dyn ObjectStore>) -> F) -> Pending<T>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        Pending(self.runtime.spawn(request(self.objects.clone())), self.runtime.clone())
    }

    /// Creates an object if there is none of its name, and gives whether it has. If not, one is there, which may be from an earlier attempt.
    pub(crate) fn create(&self, name: &str, bytes: Vec<u8>) -> Pending<bool> {
        let path = Path::from(name);
        self.start(async move |objects| match objects.put_opts(&path, bytes.into(), PutMode::Create.into()).await {
            // The library says the same of a conflict with an upload that is still open, and may never end.
            Err(Error::AlreadyExists { source, .. }) => match unless_missing(objects.head(&path).await)? {
                Some(_) => Ok(false),
                None => Err(Error::Generic { store: "store", source }),
            },
            created => created.map(|_| true),
        })
    }

    /// An object, if it is there. If it alone cannot be read, that is a [`Damage`].
    pub(crate) fn get(&self, name: &str) -> Pending<Option<Bytes>> {
        let path = Path::from(name);
        self.start(async move |objects| read(&*objects, &path, None).await)
    }

    /// The same, but at most its first so many bytes.
    pub(crate) fn get_start(&self, name: &str, bytes: u64) -> Pending<Option<Bytes>> {
        let path = Path::from(name);
        self.start(async move |objects| read(&*objects, &path, Some(bytes)).await)
    }

    /// The outcomes of a request for each of some objects in turn, of which so many are made ahead.
    pub(crate) fn for_each<T, I: Iterator<Item = String>>(
        &self,
        mut names: I,
        ahead: usize,
        request: fn(&Store, &str) -> Pending<T>,
    ) -> impl Iterator<Item = (String, Result<T>)> + use<T, I> {
        let (store, mut pending) = (self.clone(), VecDeque::new());
        std::iter::from_fn(move || {
            pending.extend(names.by_ref().take(ahead - pending.len()).map(|name| (request(&store, &name), name)));
            pending.pop_front().map(|(request, name)| (name, request.wait()))
        })
    }

    /// The size of an object, if it is there.
    pub(crate) fn size(&self, name: &str) -> Pending<Option<u64>> {
        let path = Path::from(name);
        self.start(async move |objects| unless_missing(objects.head(&path).await.map(|it| it.size)))
    }

    pub(crate) fn has(&self, name: &str) -> Result<bool> {
        Ok(self.size(name).wait()?.is_some())
    }

    /// The names of the objects and the folders that are directly in a folder, in no order.
    pub(crate) fn list(&self, folder: &str) -> Result<Vec<String>> {
        let path = Path::from(folder);
        let listed = self.start(async move |objects| objects.list_with_delimiter(Some(&path)).await).wait()?;
        let paths = listed.objects.into_iter().map(|object| object.location).chain(listed.common_prefixes);
        Ok(names_within(folder, paths))
    }

    /// Gives a file, and the folders on the way to it, to the owner of the `model`. Only root can, who would lock that user out.
    pub(crate) fn hand_over(&self, name: &str, model: &str) {
        let Some((root, Ok(owner))) = self.folder().map(|root| (root, fs::metadata(root.join(model)))) else { return };
        for path in root.join(name).ancestors().take_while(|path| *path != root) {
            if fs::symlink_metadata(path).is_ok_and(|it| it.uid() == 0) {
                _ = lchown(path, Some(owner.uid()), Some(owner.gid()));
            }
        }
    }

    /// Deletes those objects of a folder whose names begin with certain numbers.
    pub(crate) fn delete_numbered(&self, folder: &str, is_doomed: impl Fn(u64) -> bool) -> Result<()> {
        let is_doomed =
            |name: &str| name.split(['-', '#']).next().and_then(|it| it.parse().ok()).is_some_and(&is_doomed);
        // The library writes a file as `NAME#N` first, and hides such names. A process that is killed leaves them.
        for file in self.folder().and_then(|root| fs::read_dir(root.join(folder)).ok()).into_iter().flatten().flatten()
        {
            if file.file_name().to_str().is_some_and(|name| name.contains('#') && is_doomed(name)) {
                fs::remove_file(file.path())?;
            }
        }
        self.delete(self.list(folder)?.into_iter().filter(|it| is_doomed(it)).map(|name| format!("{folder}/{name}")))
    }

    /// Deletes those of some objects that are there.
    pub(crate) fn delete(&self, names: impl IntoIterator<Item = String>) -> Result<()> {
        let paths = Vec::from_iter(names.into_iter().map(|name| Ok(Path::from(name))));
        let delete = async move |objects: Arc<dyn ObjectStore>| {
            let mut outcomes = objects.delete_stream(stream::iter(paths).boxed());
            while let Some(outcome) = outcomes.next().await {
                unless_missing(outcome)?;
            }
            Ok(())
        };
        self.start(delete).wait()
    }
}

/// An object, or its start. A mount that is away gives the error of a bad sector too, so the store must answer between two attempts.
async fn read(objects: &dyn ObjectStore, path: &Path, bytes: Option<u64>) -> Result<Option<Bytes>, Error> {
    match read_once(objects, path, bytes).await {
        Err(error) if is_of_one_object(&error) => drop(objects.list_with_delimiter(None).await?),
        outcome => return outcome,
    }
    read_once(objects, path, bytes).await.map_err(|error| {
        if !is_of_one_object(&error) {
            return error;
        }
        let damage = Damage::of(path.as_ref(), &format!("cannot be read ({})", StoreError::from(error)));
        Error::Generic { store: "store", source: damage.into() }
    })
}

async fn read_once(objects: &dyn ObjectStore, path: &Path, bytes: Option<u64>) -> Result<Option<Bytes>, Error> {
    let Some(bytes) = bytes else { return unless_missing(async { objects.get(path).await?.bytes().await }.await) };
    match objects.get_range(path, 0..bytes).await {
        // An empty object has no range.
        Err(Error::Generic { .. }) if objects.head(path).await.is_ok_and(|it| it.size == 0) => Ok(Some(Bytes::new())),
        got => unless_missing(got),
    }
}

fn is_of_one_object(error: &Error) -> bool {
    let (text, mut causes) = (error.to_string(), anyhow::Chain::new(error));
    causes.any(|it| it.downcast_ref().and_then(io::Error::raw_os_error).is_some_and(|it| BAD_FILE.contains(&it)))
        || BAD_OBJECT.iter().any(|code| text.contains(code))
}

/// Some tools mark a folder with an object, which is listed within it.
fn names_within(folder: &str, listed: impl Iterator<Item = Path>) -> Vec<String> {
    listed.filter(|path| path.as_ref() != folder).filter_map(|path| path.filename().map(str::to_owned)).collect()
}

fn unless_missing<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::NotFound { .. }) => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_keeps_its_code_and_loses_its_credentials() {
        let error = "Error performing PUT https://a.test/b?sig=SECRET in 1s: 403 Forbidden: <?xml version=\"1.0\"?>\n\
                     <Error><Code>SignatureDoesNotMatch</Code><AWSAccessKeyId>SECRET</AWSAccessKeyId></Error>";
        assert_eq!(
            without_secrets(error),
            "Error performing PUT https://a.test/b in 1s: 403 Forbidden: SignatureDoesNotMatch"
        );
    }

    /// Bug 1071. As S3 does, it lists the marker of a folder among that folder's contents.
    #[test]
    fn a_folder_is_not_listed_within_itself() {
        let paths = ["cuts/001", "cuts/001/000", "cuts/001/001"].map(Path::from);
        assert_eq!(names_within("cuts/001", paths.into_iter()), ["000", "001"]);
    }

    #[test]
    fn a_url_with_credentials_is_refused_without_being_quoted() {
        for url in ["s3://key:SECRET@bucket/path", "az://container/path?sig=SECRET", "https://SECRET/", "s3://[SECRET"]
        {
            assert!(!format!("{:#}", name_of(url).unwrap_err()).contains("SECRET"));
        }
        let names = ["s3://bucket/path/", "file:///a/b/", "/a/./b/"].map(|url| name_of(url).unwrap());
        assert_eq!(names, ["s3://bucket/path", "/a/b", "/a/b"]);
    }
}
