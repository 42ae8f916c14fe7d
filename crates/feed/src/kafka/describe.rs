//! Looks up a topic's id. librdkafka has a call for that, which the crate `rdkafka` does not wrap.
#![expect(unsafe_code, reason = "there is no safe way to a topic's id; see journal/bug-29-kafka-topic-made-anew.md")]

use std::{
    ffi::{CStr, CString},
    ptr,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use rdkafka::{ClientContext, bindings::*, client::Client, error::RDKafkaErrorCode as Code};

pub(super) struct Description {
    /// It is new each time that a topic is made. Kafka has had it since version 2.8.
    pub(super) id: Option<String>,
    pub(super) partitions: usize,
}

/// Asks a broker, and not the library's cache.
pub(super) fn describe(client: &Client<impl ClientContext>, topic: &str, timeout: Duration) -> Result<Description> {
    let (name, client) = (CString::new(topic)?, client.native_ptr());
    // SAFETY: the client is borrowed throughout. The library copies the name and the collection, and takes null for the
    // default options. Each object is destroyed once, after its last use; a late answer to a destroyed queue is dropped.
    unsafe {
        let topics = rd_kafka_TopicCollection_of_topic_names([name.as_ptr()].as_mut_ptr(), 1);
        let queue = rd_kafka_queue_new(client);
        rd_kafka_DescribeTopics(client, topics, ptr::null(), queue);
        rd_kafka_TopicCollection_destroy(topics);
        let event = rd_kafka_queue_poll(queue, timeout.as_millis() as i32);
        rd_kafka_queue_destroy(queue);
        ensure!(!event.is_null(), "no broker has answered");
        let description = read_answer(event);
        rd_kafka_event_destroy(event);
        description
    }
}

/// # Safety
///
/// The event must be a live answer to `rd_kafka_DescribeTopics`.
unsafe fn read_answer(event: *mut rd_kafka_event_t) -> Result<Description> {
    // SAFETY: all of these pointers are into the event, and nothing that is returned borrows from it.
    unsafe {
        let code = Code::from(rd_kafka_event_error(event));
        ensure!(code == Code::NoError, "{code}");
        let mut count = 0;
        let topics = rd_kafka_DescribeTopics_result_topics(rd_kafka_event_DescribeTopics_result(event), &mut count);
        ensure!(count == 1, "the broker has described {count} topics");
        let error = rd_kafka_TopicDescription_error(*topics);
        if !error.is_null() {
            bail!("{}", Code::from(rd_kafka_error_code(error)));
        }
        let mut partitions = 0;
        rd_kafka_TopicDescription_partitions(*topics, &mut partitions);
        let id = rd_kafka_TopicDescription_topic_id(*topics);
        let has_id = rd_kafka_Uuid_most_significant_bits(id) != 0 || rd_kafka_Uuid_least_significant_bits(id) != 0;
        let id = has_id.then(|| CStr::from_ptr(rd_kafka_Uuid_base64str(id)).to_string_lossy().into_owned());
        Ok(Description { id, partitions })
    }
}
