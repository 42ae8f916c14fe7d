//! Looks up a topic's id, which the crate `rdkafka` has no call for, and its configuration, where that crate hides errors.
#![expect(
    unsafe_code,
    reason = "there is no safe way to a topic's id; see journal/bugs/bug-29-kafka-topic-made-anew.md"
)]

use std::{
    collections::BTreeMap,
    ffi::{CStr, CString, c_int},
    ptr,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rdkafka::{ClientContext, bindings::*, client::Client, error::RDKafkaErrorCode as Code};

// These pass on a broker's error code. The crate declares them to return an enum, which a code that it lacks would make invalid.
unsafe extern "C" {
    fn rd_kafka_event_error(event: *mut rd_kafka_event_t) -> c_int;
    fn rd_kafka_error_code(error: *const rd_kafka_error_t) -> c_int;
    fn rd_kafka_ConfigResource_error(resource: *const rd_kafka_ConfigResource_t) -> c_int;
}

#[derive(PartialEq)]
pub(super) struct Description {
    /// It is new each time that a topic is made. Kafka has had it since version 2.8.
    pub(super) id: Option<String>,
    pub(super) partitions: usize,
}

/// Asks each of these brokers at once, and not the library's cache.
pub(super) fn describe(
    client: &Client<impl ClientContext>,
    brokers: &[i32],
    topic: &str,
    timeout: Duration,
) -> Result<Vec<Description>> {
    // The library would refuse such an id, and ask the broker before it again.
    ensure!(brokers.iter().all(|&id| id >= 0), "a broker has a negative id");
    let (name, client) = (CString::new(topic)?, client.native_ptr());
    // SAFETY: the client is borrowed throughout. The library copies the name, the collection and the options. Each object is
    // destroyed once, after its last use; a late answer to a destroyed queue is dropped.
    unsafe {
        let topics = rd_kafka_TopicCollection_of_topic_names([name.as_ptr()].as_mut_ptr(), 1);
        let options = rd_kafka_AdminOptions_new(client, rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_ANY);
        let queue = rd_kafka_queue_new(client);
        for &broker in brokers {
            rd_kafka_AdminOptions_set_broker(options, broker, ptr::null_mut(), 0);
            rd_kafka_DescribeTopics(client, topics, options, queue);
        }
        rd_kafka_AdminOptions_destroy(options);
        rd_kafka_TopicCollection_destroy(topics);
        let descriptions = brokers.iter().map(|_| await_answer(queue, timeout, read_description)).collect();
        rd_kafka_queue_destroy(queue);
        descriptions
    }
}

/// It is empty if the brokers have no such request.
pub(super) fn configuration(
    client: &Client<impl ClientContext>,
    topic: &str,
    timeout: Duration,
) -> Result<BTreeMap<String, String>> {
    let (name, client) = (CString::new(topic)?, client.native_ptr());
    // SAFETY: as in `describe`. The library takes null for the default options, and gives null for an empty name.
    let answer = unsafe {
        let resource = rd_kafka_ConfigResource_new(rd_kafka_ResourceType_t::RD_KAFKA_RESOURCE_TOPIC, name.as_ptr());
        ensure!(!resource.is_null(), "a topic needs a name");
        let queue = rd_kafka_queue_new(client);
        rd_kafka_DescribeConfigs(client, [resource].as_mut_ptr(), 1, ptr::null(), queue);
        rd_kafka_ConfigResource_destroy(resource);
        let answer = await_answer(queue, timeout, read_configuration);
        rd_kafka_queue_destroy(queue);
        answer
    };
    answer.or_else(|error| match error.downcast_ref() {
        Some(Code::UnsupportedFeature) => Ok(BTreeMap::new()),
        Some(Code::TopicAuthorizationFailed) => {
            Err(error.context("the feed must know for how long tombstones are kept; give it the right DescribeConfigs"))
        }
        _ => Err(error),
    })
}

/// # Safety
///
/// The queue must be live, and get only answers of the kind that `read` takes.
unsafe fn await_answer<T>(
    queue: *mut rd_kafka_queue_t,
    timeout: Duration,
    read: unsafe fn(*mut rd_kafka_event_t) -> Result<T>,
) -> Result<T> {
    // SAFETY: the event is destroyed once, after it has been read.
    unsafe {
        let event = rd_kafka_queue_poll(queue, timeout.as_millis() as i32);
        ensure!(!event.is_null(), Code::OperationTimedOut);
        let answer = check(rd_kafka_event_error(event)).and_then(|()| read(event));
        rd_kafka_event_destroy(event);
        answer
    }
}

fn check(error: c_int) -> Result<()> {
    let known = rd_kafka_resp_err_t::try_from(error).ok().with_context(|| format!("the broker's error {error}"))?;
    match Code::from(known) {
        Code::NoError => Ok(()),
        code => Err(code.into()),
    }
}

/// # Safety
///
/// The event must be a live answer to `rd_kafka_DescribeTopics`.
unsafe fn read_description(event: *mut rd_kafka_event_t) -> Result<Description> {
    // SAFETY: all of these pointers are into the event, and nothing that is returned borrows from it.
    unsafe {
        let mut count = 0;
        let topics = rd_kafka_DescribeTopics_result_topics(rd_kafka_event_DescribeTopics_result(event), &mut count);
        ensure!(count == 1, "the broker has described {count} topics");
        let error = rd_kafka_TopicDescription_error(*topics);
        if !error.is_null() {
            check(rd_kafka_error_code(error))?;
        }
        let mut partitions = 0;
        rd_kafka_TopicDescription_partitions(*topics, &mut partitions);
        let id = rd_kafka_TopicDescription_topic_id(*topics);
        let has_id = rd_kafka_Uuid_most_significant_bits(id) != 0 || rd_kafka_Uuid_least_significant_bits(id) != 0;
        let text = rd_kafka_Uuid_base64str(id);
        ensure!(!text.is_null(), "the library cannot write a topic's id");
        let id = has_id.then(|| CStr::from_ptr(text).to_string_lossy().into_owned());
        Ok(Description { id, partitions })
    }
}

/// # Safety
///
/// The event must be a live answer to `rd_kafka_DescribeConfigs`.
unsafe fn read_configuration(event: *mut rd_kafka_event_t) -> Result<BTreeMap<String, String>> {
    // SAFETY: as in `read_description`. An entry always has a name, but its value may be null.
    unsafe {
        let mut count = 0;
        let topics =
            rd_kafka_DescribeConfigs_result_resources(rd_kafka_event_DescribeConfigs_result(event), &mut count);
        ensure!(count == 1, "the broker has described {count} topics");
        check(rd_kafka_ConfigResource_error(*topics))?;
        let entries = rd_kafka_ConfigResource_configs(*topics, &mut count);
        let text = |text| CStr::from_ptr(text).to_string_lossy().into_owned();
        let entry = |index| {
            let (name, value) =
                (rd_kafka_ConfigEntry_name(*entries.add(index)), rd_kafka_ConfigEntry_value(*entries.add(index)));
            (!value.is_null()).then(|| (text(name), text(value)))
        };
        Ok((0..count).filter_map(entry).collect())
    }
}
