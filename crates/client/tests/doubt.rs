//! What a client says of writes during an outage, against a server that answers as each test has it.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use cutwater_client::{Client, Credential, Error, Transaction};

/// A status and a body.
type Response = (u16, &'static str);

const WRITTEN: Response = (200, r#"{"position": 1}"#);
const UNAVAILABLE: Response = (503, "");
const BAD_BODY: Response = (400, r#"{"title": "", "status": 400, "code": "bad_body", "detail": "no such relation"}"#);
const EXPIRED: Response = (401, r#"{"title": "", "status": 401, "code": "token_expired", "detail": "expired"}"#);

/// A client that makes one attempt for each call, and the response that all its requests get.
fn connect(first: Response) -> (Client, Arc<Mutex<Response>>) {
    let (listener, response) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(first)));
    let (url, given) = (format!("http://{}", listener.local_addr().unwrap()), response.clone());
    thread::spawn(move || listener.incoming().flatten().for_each(|stream| _ = respond(&stream, &given)));
    let client = Client::new(vec![url.parse().unwrap()], Credential::Token("token".into()), None).unwrap();
    (client.with_timeout(Duration::ZERO), response)
}

fn respond(mut stream: &TcpStream, response: &Mutex<Response>) -> io::Result<()> {
    let mut request = BufReader::new(stream);
    let head = Vec::from_iter((&mut request).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    request.read_exact(&mut vec![0; length.unwrap_or(0)])?;
    let (status, body) = *response.lock().unwrap();
    write!(stream, "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

#[test]
fn what_is_queued_is_tried_through_an_outage_and_closing_says_what_it_gives_up() {
    let (client, response) = connect(UNAVAILABLE);
    let producer = client.into_producer("cloud");
    let receipt = producer.send(Transaction::default());
    assert!(matches!(receipt.wait(), Err(Error::Unavailable { .. })) && !receipt.is_done());
    *response.lock().unwrap() = WRITTEN;
    while !receipt.is_done() {
        _ = receipt.wait();
    }
    assert_eq!(receipt.wait().unwrap(), 1);

    *response.lock().unwrap() = UNAVAILABLE;
    let receipt = producer.send(Transaction::default());
    assert!(matches!(receipt.wait(), Err(Error::Unavailable { .. })));
    assert!(matches!(producer.close(), Err(Error::InDoubt(_))));
    assert!(matches!(receipt.wait(), Err(Error::InDoubt(_))));
}

/// Bug 362.
#[test]
fn a_proxys_429_passes_like_an_outage() {
    let (client, response) = connect((429, "<html>Too Many Requests</html>"));
    assert!(matches!(client.subscription("s"), Err(Error::Unavailable { .. })));
    assert!(matches!(client.write("cloud", Transaction::default()), Err(Error::Unavailable { .. })));
    *response.lock().unwrap() = WRITTEN;
    assert_eq!(client.flush("cloud").unwrap(), Some(1));
}

#[test]
fn after_a_write_without_an_outcome_none_is_sent_until_flush_has_given_that() {
    let (client, response) = connect(UNAVAILABLE);
    let write = |source| client.write(source, Transaction::default());
    assert!(matches!(write("cloud"), Err(Error::Unavailable { .. })));
    assert!(matches!(client.flush("cloud"), Err(Error::Unavailable { .. })));
    *response.lock().unwrap() = WRITTEN;
    assert!(matches!(write("cloud"), Err(Error::Unresolved)) && write("other").is_ok());
    assert_eq!([(); 2].map(|()| client.flush("cloud").unwrap()), [Some(1), None]);
    assert!(write("cloud").is_ok());
}

#[test]
fn a_full_buffer_does_not_block_once_the_only_token_has_expired() {
    let producer = connect(EXPIRED).0.into_producer("cloud").with_buffer(0);
    let [first, second] = [(); 2].map(|()| producer.send(Transaction::default()));
    assert!(matches!(first.wait(), Err(Error::Unavailable { .. })));
    assert!(matches!(second.wait(), Err(Error::Aborted)));
}

#[test]
fn the_refusal_of_a_numbered_write_is_not_its_outcome_if_an_earlier_call_may_have_made_it() {
    let (client, response) = connect(UNAVAILABLE);
    let transaction = client.number(Transaction::default());
    assert!(matches!(client.write("cloud", transaction.clone()), Err(Error::Unavailable { .. })));
    *response.lock().unwrap() = BAD_BODY;
    assert!(matches!(client.write("cloud", transaction), Err(Error::InDoubt(_))));
    assert!(matches!(client.write("cloud", client.number(Transaction::default())), Err(Error::Refused(_))));
}

#[test]
fn a_conflict_is_not_the_outcome_of_a_write_whose_earlier_attempt_may_have_made_it() {
    const CONFLICT: Response =
        (409, r#"{"title": "", "status": 409, "code": "seq_conflict", "detail": "a later seq"}"#);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let mut response = UNAVAILABLE;
        for stream in listener.incoming().flatten() {
            let mut first = [0];
            let is_write = stream.peek(&mut first).is_ok() && first == *b"P";
            _ = respond(&stream, &Mutex::new(response));
            response = if is_write { CONFLICT } else { response };
        }
    });
    let client = Client::new(vec![url.parse().unwrap()], Credential::Token("token".into()), None).unwrap();
    let transaction = client.number(Transaction::default());
    assert!(matches!(client.write_as_is("cloud", &transaction), Err(Error::Unavailable { .. })));
    assert!(matches!(client.write_as_is("cloud", &transaction), Err(Error::Refused(_))));
}
