//! The calls of libpq that the feed and the sink need, made safe. No Rust driver has replication, `COPY` and all of a connection string.
#![expect(unsafe_code, reason = "libpq is a C library; see journal/libpq.md")]

mod conninfo;
mod refusal;

use std::{
    collections::BTreeMap,
    ffi::{CStr, CString, c_char, c_int, c_void},
    ops::Deref,
    ptr::{self, NonNull},
    slice,
    time::Duration,
};

use pq_sys::*;

pub use self::conninfo::Conninfo;

/// How the SQLSTATEs begin of what another session has caused, and of a server that goes down or has too many.
const TRANSIENT_SQLSTATES: [&str; 6] = ["40P01", "55P03", "57014", "08", "57P", "53300"];

/// The keywords of a connection string, with their values.
type Parameters = BTreeMap<String, String>;

/// What Postgres or libpq has said.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// Its SQLSTATE. An error of the connection has none.
    pub code: Option<String>,
    /// For a person.
    pub message: String,
}

impl Error {
    /// Whether another session may do better.
    pub fn is_transient(&self) -> bool {
        self.code.as_ref().is_none_or(|code| TRANSIENT_SQLSTATES.iter().any(|start| code.starts_with(start)))
    }

    /// For a failure to connect: whether it would come again.
    pub fn refuses_login(&self) -> bool {
        refusal::is_lasting(&self.message)
    }
}

/// An open connection.
pub struct Handle(NonNull<PGconn>);

// SAFETY: libpq lets any thread use a connection, as long as only one does at a time.
unsafe impl Send for Handle {}

/// What has come of a `COPY`, or of a replication stream.
pub enum Received {
    /// A message.
    Data(Data),
    /// None yet.
    Nothing,
    /// There are no more.
    End,
}

/// One message, which libpq has allocated.
pub struct Data {
    start: NonNull<c_char>,
    length: usize,
}

/// Reads a connection string, and fills in no defaults. An error may quote any part of it.
fn parse(text: &str) -> Result<Parameters, String> {
    let (text, mut error) = (CString::new(text).map_err(|_| "it has a zero byte")?, ptr::null_mut());
    // SAFETY: the options end with one that has no keyword. They and the error are copied before they are freed.
    unsafe {
        let options = PQconninfoParse(text.as_ptr(), &raw mut error);
        if options.is_null() {
            let reason = copy(error);
            PQfreemem(error.cast());
            return Err(reason);
        }
        let all = (0..).map(|index| &*options.add(index)).take_while(|option| !option.keyword.is_null());
        let parameters = all.filter(|it| !it.val.is_null()).map(|it| (copy(it.keyword), copy(it.val))).collect();
        PQconninfoFree(options);
        Ok(parameters)
    }
}

impl Handle {
    /// What the parameters leave unsaid comes from a service file, the environment and the password file.
    fn connect(parameters: &Parameters) -> Result<Handle, Error> {
        let (keywords, values): (Vec<_>, Vec<_>) =
            parameters.iter().map(|(keyword, value)| (c_string(keyword), c_string(value))).unzip();
        let list = |texts: &[CString]| Vec::from_iter(texts.iter().map(|it| it.as_ptr()).chain([ptr::null()]));
        // SAFETY: both lists end with null, and libpq copies them. A failed connection is freed as its handle is dropped.
        unsafe {
            let connection = PQconnectdbParams(list(&keywords).as_ptr(), list(&values).as_ptr(), 0);
            let handle = Handle(NonNull::new(connection).expect("there is memory for a connection"));
            PQsetNoticeProcessor(connection, Some(log_notice), ptr::null_mut());
            if PQstatus(connection) == ConnStatusType::CONNECTION_OK { Ok(handle) } else { Err(handle.failure()) }
        }
    }

    /// As in 150004.
    pub fn server_version(&self) -> i32 {
        // SAFETY: the connection is live, here as in every other method.
        unsafe { PQserverVersion(self.0.as_ptr()) }
    }

    /// The parameters that name just the server which has answered.
    fn server(&self) -> Parameters {
        let connection = self.0.as_ptr();
        // SAFETY: each is a string of the connection's, and is copied at once.
        let values = unsafe { [copy(PQhost(connection)), copy(PQhostaddr(connection)), copy(PQport(connection))] };
        ["host", "hostaddr", "port"].map(String::from).into_iter().zip(values).collect()
    }

    /// Runs statements, and gives the rows of the last, with `NULL` as the empty string. It may also begin a `COPY` or a stream.
    pub fn execute(&mut self, sql: &str) -> Result<Vec<Vec<String>>, Error> {
        // SAFETY: the result is new.
        unsafe { self.take_rows(PQexec(self.0.as_ptr(), c_string(sql).as_ptr())) }
    }

    /// The same for one statement, with parameters as text.
    pub fn execute_with(&mut self, sql: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>, Error> {
        let (sql, texts) = (c_string(sql), Vec::from_iter(parameters.iter().copied().map(c_string)));
        let (values, count) = (Vec::from_iter(texts.iter().map(|text| text.as_ptr())), texts.len() as c_int);
        // SAFETY: there are so many values, which outlive the call. The result is new.
        unsafe {
            self.take_rows(PQexecParams(
                self.0.as_ptr(),
                sql.as_ptr(),
                count,
                ptr::null(),
                values.as_ptr(),
                ptr::null(),
                ptr::null(),
                0,
            ))
        }
    }

    /// Ends a `COPY … FROM STDIN`, and gives its outcome.
    pub fn end_copy(&mut self) -> Result<(), Error> {
        // SAFETY: the result is new.
        unsafe {
            match PQputCopyEnd(self.0.as_ptr(), ptr::null()) {
                1 => self.take_rows(PQgetResult(self.0.as_ptr())).map(drop),
                _ => Err(self.failure()),
            }
        }
    }

    /// Waits for about so long at most.
    pub fn receive(&mut self, timeout: Duration) -> Result<Received, Error> {
        let connection = self.0.as_ptr();
        // TLS may hold bytes that the socket no longer shows, so it is read once before any wait.
        for wait in [Some(Duration::ZERO), Some(timeout), None] {
            let mut start = ptr::null_mut();
            // SAFETY: with a positive length, libpq has allocated so many bytes for the caller. Each result is new.
            unsafe {
                match (PQgetCopyData(connection, &raw mut start, 1), NonNull::new(start)) {
                    (length @ 1.., Some(start)) => return Ok(Received::Data(Data { start, length: length as usize })),
                    (0, _) => {}
                    (-1, _) => return self.take_rows(PQgetResult(connection)).map(|_| Received::End),
                    _ => return Err(self.failure()),
                }
                let Some(wait) = wait else { break };
                if !wait.is_zero() {
                    PQsocketPoll(PQsocket(connection), 1, 0, PQgetCurrentTimeUSec() + wait.as_micros() as i64);
                }
                if PQconsumeInput(connection) == 0 {
                    return Err(self.failure());
                }
            }
        }
        Ok(Received::Nothing)
    }

    /// Sends a message on a replication stream, or data to a `COPY`.
    pub fn send(&mut self, message: &[u8]) -> Result<(), Error> {
        let (connection, length) = (self.0.as_ptr(), message.len() as c_int);
        // SAFETY: libpq copies the message.
        let is_sent =
            unsafe { PQputCopyData(connection, message.as_ptr().cast(), length) == 1 && PQflush(connection) == 0 };
        if is_sent { Ok(()) } else { Err(self.failure()) }
    }

    /// # Safety
    ///
    /// The result must be live or null, and is freed.
    unsafe fn take_rows(&self, result: *mut PGresult) -> Result<Vec<Vec<String>>, Error> {
        // SAFETY: only cells within the result are read, and all is copied before that is freed. Null counts as an error.
        unsafe {
            let field = |name: u8| Some(copy(PQresultErrorField(result, name.into()))).filter(|it| !it.is_empty());
            let outcome = match (PQresultStatus(result), field(b'C')) {
                (ExecStatusType::PGRES_FATAL_ERROR, Some(code))
                    if PQstatus(self.0.as_ptr()) == ConnStatusType::CONNECTION_OK =>
                {
                    let parts = Vec::from_iter(b"MDH".iter().filter_map(|&name| field(name)));
                    Err(Error {
                        message: format!("Postgres says: {} (SQLSTATE {code})", parts.join("; ")),
                        code: Some(code),
                    })
                }
                (ExecStatusType::PGRES_FATAL_ERROR | ExecStatusType::PGRES_BAD_RESPONSE, _) => Err(self.failure()),
                _ => {
                    let row =
                        |row| (0..PQnfields(result)).map(|column| copy(PQgetvalue(result, row, column))).collect();
                    Ok((0..PQntuples(result)).map(row).collect())
                }
            };
            PQclear(result);
            outcome
        }
    }

    fn failure(&self) -> Error {
        // SAFETY: the message is copied at once.
        let message = unsafe { copy(PQerrorMessage(self.0.as_ptr())) };
        Error { code: None, message: Vec::from_iter(message.split_whitespace()).join(" ") }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        // SAFETY: nothing else has the connection.
        unsafe { PQfinish(self.0.as_ptr()) }
    }
}

impl Deref for Data {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: it owns so many bytes.
        unsafe { slice::from_raw_parts(self.start.as_ptr().cast(), self.length) }
    }
}

impl Drop for Data {
    fn drop(&mut self) {
        // SAFETY: nothing else has the bytes.
        unsafe { PQfreemem(self.start.as_ptr().cast()) }
    }
}

/// A name, quoted for SQL.
pub fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn c_string(text: &str) -> CString {
    CString::new(text).expect("neither an argument nor a name of Postgres has a zero byte")
}

/// # Safety
///
/// The pointer must be null, which gives the empty string, or to a string that ends with a zero.
unsafe fn copy(text: *const c_char) -> String {
    // SAFETY: as the caller has promised.
    if text.is_null() { String::new() } else { unsafe { CStr::from_ptr(text) }.to_string_lossy().into_owned() }
}

unsafe extern "C" fn log_notice(_: *mut c_void, message: *const c_char) {
    // SAFETY: libpq passes a string.
    tracing::warn!("Postgres says: {}", unsafe { copy(message) }.trim_end());
}
