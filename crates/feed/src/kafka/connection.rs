//! A connection of the feed's own to one broker, for the [headers](super::headers) that librdkafka keeps to itself.
//!
//! It is secured as librdkafka's properties say. One that it cannot honour is refused, so it is never the weaker connection.

use std::{
    fs,
    io::{Read, Write},
    net::{TcpStream, ToSocketAddrs},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use kafka_protocol::{
    error::ParseResponseErrorCode,
    messages::{
        ApiKey, ApiVersionsRequest, ApiVersionsResponse, FetchRequest, FetchResponse, RequestHeader, ResponseHeader,
        SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest, SaslHandshakeResponse,
        fetch_request::{FetchPartition, FetchTopic},
        fetch_response::PartitionData,
    },
    protocol::{Decodable, Encodable, StrBytes},
};
use openssl::{
    pkcs12::Pkcs12,
    pkey::PKey,
    ssl::{SslConnector, SslMethod, SslStream, SslVerifyMode},
    x509::{X509, store::X509StoreBuilder},
};
use rdkafka::ClientConfig;
use rsasl::prelude::{Mechname, SASLClient, SASLConfig};

use super::{boundary::Partition, consumer::REQUEST_TIMEOUT};

/// Later versions name a topic by its id, which not every broker has.
const LATEST_FETCH: i16 = 12;
/// A fetch asks for so much, and gets more only if one batch is larger.
const FETCH_BYTES: i32 = 1 << 20;
const FETCH_WAIT_MS: i32 = 500;
/// As librdkafka's `receive.message.max.bytes`.
const RESPONSE_BYTES: usize = 100_000_000;
/// Without their `ssl.`.
const TLS_PROPERTIES: [&str; 11] = [
    "ca.location",
    "ca.pem",
    "certificate.location",
    "certificate.pem",
    "key.location",
    "key.pem",
    "key.password",
    "keystore.location",
    "keystore.password",
    "cipher.suites",
    "endpoint.identification.algorithm",
];

trait Stream: Read + Write {}

impl<T: Read + Write> Stream for T {}

/// It is of no use after an error.
pub(super) struct Connection {
    stream: Box<dyn Stream>,
    client_id: Option<StrBytes>,
    fetch_version: i16,
}

impl Connection {
    pub(super) fn open(config: &ClientConfig, host: &str, port: u16) -> Result<Connection> {
        let mut attempts = (host, port).to_socket_addrs()?.map(|it| TcpStream::connect_timeout(&it, REQUEST_TIMEOUT));
        let first = attempts.next().context("the broker has no address")?;
        let socket = first.or_else(|error| attempts.find(Result::is_ok).unwrap_or(Err(error)))?;
        socket.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        socket.set_write_timeout(Some(REQUEST_TIMEOUT))?;
        socket.set_nodelay(true)?;
        let protocol = config.get("security.protocol").unwrap_or_default().to_ascii_lowercase();
        let stream: Box<dyn Stream> =
            if protocol.ends_with("ssl") { Box::new(start_tls(config, host, socket)?) } else { Box::new(socket) };
        let mut connection = Connection { stream, client_id: config.get("client.id").map(text), fetch_version: 0 };
        let versions: ApiVersionsResponse = connection.call(ApiKey::ApiVersions, 0, &ApiVersionsRequest::default())?;
        let fetch = versions.api_keys.iter().find(|it| it.api_key == ApiKey::Fetch as i16);
        connection.fetch_version = fetch.context("the broker has no fetch")?.max_version.min(LATEST_FETCH);
        if protocol.starts_with("sasl") {
            connection.log_in(config).context("cannot log in")?;
        }
        Ok(connection)
    }

    /// The batches from the one with this offset on, committed or not.
    pub(super) fn fetch(&mut self, partition: &Partition, offset: i64) -> Result<PartitionData> {
        let place = FetchPartition::default().with_partition(partition.number).with_fetch_offset(offset);
        let topic = FetchTopic::default().with_topic(text(&partition.topic).into());
        let topic = topic.with_partitions(vec![place.with_partition_max_bytes(FETCH_BYTES)]);
        let request = FetchRequest::default().with_max_wait_ms(FETCH_WAIT_MS).with_min_bytes(1);
        let request = request.with_max_bytes(FETCH_BYTES).with_topics(vec![topic]);
        let response: FetchResponse = self.call(ApiKey::Fetch, self.fetch_version, &request)?;
        check(response.error_code)?;
        let data = response.responses.into_iter().flat_map(|topic| topic.partitions).next();
        let data = data.context("the broker has left the partition out")?;
        check(data.error_code).map(|()| data)
    }

    fn log_in(&mut self, config: &ClientConfig) -> Result<()> {
        let mechanism = config.get("sasl.mechanisms").or(config.get("sasl.mechanism")).unwrap_or_default();
        let [user, password] = ["sasl.username", "sasl.password"].map(|it| config.get(it).unwrap_or_default().into());
        let client = SASLClient::new(SASLConfig::with_credentials(None, user, password)?);
        let mut session = client.start_suggested(&[Mechname::parse(mechanism.as_bytes())?])?;
        let request = SaslHandshakeRequest::default().with_mechanism(text(mechanism));
        check(self.call::<SaslHandshakeResponse>(ApiKey::SaslHandshake, 1, &request)?.error_code)?;
        let mut challenge = None;
        loop {
            let mut message = Vec::new();
            let state = session.step(challenge.as_deref(), &mut message)?;
            if state.has_sent_message() {
                let request = SaslAuthenticateRequest::default().with_auth_bytes(message.into());
                let response: SaslAuthenticateResponse = self.call(ApiKey::SaslAuthenticate, 0, &request)?;
                check(response.error_code)?;
                challenge = Some(response.auth_bytes);
            }
            if state.is_finished() {
                return Ok(());
            }
        }
    }

    fn call<Response: Decodable>(&mut self, key: ApiKey, version: i16, request: &impl Encodable) -> Result<Response> {
        let header = RequestHeader::default().with_request_api_key(key as i16).with_request_api_version(version);
        let mut body = Vec::new();
        header.with_client_id(self.client_id.clone()).encode(&mut body, key.request_header_version(version))?;
        request.encode(&mut body, version)?;
        self.stream.write_all(&[&(body.len() as u32).to_be_bytes()[..], &body].concat())?;

        let mut size = [0; 4];
        self.stream.read_exact(&mut size)?;
        let size = u32::from_be_bytes(size) as usize;
        ensure!(size <= RESPONSE_BYTES, "the broker's answer has {size} bytes");
        body.resize(size, 0);
        self.stream.read_exact(&mut body)?;
        let mut body = Bytes::from(body);
        ResponseHeader::decode(&mut body, key.response_header_version(version))?;
        Response::decode(&mut body, version)
    }
}

fn start_tls(config: &ClientConfig, host: &str, socket: TcpStream) -> Result<SslStream<TcpStream>> {
    let is_foreign = |name: &&str| name.strip_prefix("ssl.").is_some_and(|name| !TLS_PROPERTIES.contains(&name));
    if let Some(name) = config.config_map().into_keys().find(is_foreign) {
        bail!("the feed cannot read them with the property `{name}`");
    }
    let get = |name: &str| config.get(&format!("ssl.{name}")).filter(|value| !value.is_empty());
    let read = |path: &str| fs::read(path).with_context(|| format!("cannot read {path}"));
    let pem = |name: &str| {
        let file = || get(&format!("{name}.location")).map(read);
        get(&format!("{name}.pem")).map(|text| Ok(text.into())).or_else(file).transpose()
    };
    let mut tls = SslConnector::builder(SslMethod::tls_client())?;

    let authorities = get("ca.location").filter(|&path| path != "probe");
    if authorities.is_some() || get("ca.pem").is_some() {
        tls.set_cert_store(X509StoreBuilder::new()?.build());
    }
    if let Some(path) = authorities.map(Path::new) {
        tls.load_verify_locations(path.is_file().then_some(path), path.is_dir().then_some(path))?;
    }
    for authority in X509::stack_from_pem(get("ca.pem").unwrap_or_default().as_bytes())? {
        tls.cert_store_mut().add_cert(authority)?;
    }

    let mut chain = X509::stack_from_pem(&pem("certificate")?.unwrap_or_default())?;
    let password = get("key.password").unwrap_or_default().as_bytes();
    let mut key = pem("key")?.map(|pem| PKey::private_key_from_pem_passphrase(&pem, password)).transpose()?;
    if let Some(path) = get("keystore.location") {
        let store = Pkcs12::from_der(&read(path)?)?.parse2(get("keystore.password").unwrap_or_default())?;
        (chain, key) = (store.cert.into_iter().chain(store.ca.into_iter().flatten()).collect(), store.pkey);
    }
    if let (Some((own, issuers)), Some(key)) = (chain.split_first(), key) {
        tls.set_certificate(own)?;
        tls.set_private_key(&key)?;
        issuers.iter().try_for_each(|issuer| tls.add_extra_chain_cert(issuer.clone()))?;
    }

    if let Some(suites) = get("cipher.suites") {
        tls.set_cipher_list(suites)?;
    }
    if config.create_native_config()?.get("enable.ssl.certificate.verification")? == "false" {
        tls.set_verify(SslVerifyMode::NONE);
    }
    let checks_name = get("endpoint.identification.algorithm").is_none_or(|it| !it.eq_ignore_ascii_case("none"));
    Ok(tls.build().configure()?.verify_hostname(checks_name).connect(host, socket)?)
}

fn text(text: &str) -> StrBytes {
    StrBytes::from_string(text.into())
}

fn check(code: i16) -> Result<()> {
    code.err().map_or(Ok(()), |error| Err(error.into()))
}
