//! How much of a response a gateway holds for a reader that has stopped.
//!
//! Pieces and pages end anywhere, even within a row, so what is fetched ahead is a number of bytes: the window. It
//! becomes text a frame at a time, and no frame is made while more than a little has yet to reach the socket.
//!
//! So a response holds about its window and a quarter, whatever its rows are. A subject's nth gets an nth of
//! [`SUBJECT_BYTES`]: a few are fast, thousands that nobody reads hold little, and none is refused for another's sake.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use tokio::sync::oneshot;

/// No window is smaller.
pub(super) const LEAST_BYTES: usize = 16 << 10;
/// No window is larger.
const MOST_BYTES: usize = 1 << 20;
const SUBJECT_BYTES: usize = 4 << 20;
/// Once this much text has been handed to the connection, more is made only when that has gone to the socket.
const UNSENT_BYTES: usize = 4 << 10;

/// Counts some responses of one subject.
#[derive(Default)]
pub(super) struct Windows(Arc<()>);

impl Windows {
    pub(super) fn open(&self) -> Window {
        let bytes = (SUBJECT_BYTES / Arc::strong_count(&self.0)).clamp(LEAST_BYTES, MOST_BYTES);
        Window { bytes, _counted: self.0.clone(), unsent: 0, receipt: None }
    }

    pub(super) fn is_empty(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

/// One response's. It must be kept until [`Window::poll_sent`] has passed the last frame.
pub(super) struct Window {
    pub(super) bytes: usize,
    _counted: Arc<()>,
    /// The length of the frames since the last that had a receipt.
    unsent: usize,
    receipt: Option<oneshot::Receiver<()>>,
}

impl Window {
    /// A frame ends with the fragment that takes it to this length.
    pub(super) fn frame_bytes(&self) -> usize {
        self.bytes / 4
    }

    /// Makes a frame of some text.
    pub(super) fn send(&mut self, text: Vec<u8>) -> Bytes {
        self.unsent += text.len();
        if self.unsent < UNSENT_BYTES {
            return text.into();
        }
        let (_sent, receipt) = oneshot::channel();
        (self.unsent, self.receipt) = (0, Some(receipt));
        Bytes::from_owner(Frame { text, _sent })
    }

    /// Whether so little has been sent that it need not be waited for.
    pub(super) fn is_clear(&self) -> bool {
        self.receipt.is_none()
    }

    /// Ready once the next frame may be made, or the response may end.
    pub(super) fn poll_sent(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some(receipt) = &mut self.receipt {
            let _dropped = ready!(Pin::new(receipt).poll(context));
            self.receipt = None;
        }
        Poll::Ready(())
    }
}

/// Text that tells when the connection is done with it.
struct Frame {
    text: Vec<u8>,
    _sent: oneshot::Sender<()>,
}

impl AsRef<[u8]> for Frame {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;
    use crate::STREAMS_PER_TENANT;

    #[test]
    fn a_subjects_windows_shrink_as_it_has_more_and_grow_again() {
        let windows = Windows::default();
        let open = Vec::from_iter((0..STREAMS_PER_TENANT).map(|_| windows.open()));
        assert_eq!(open[0].bytes, MOST_BYTES);
        assert!(open.iter().map(|window| window.bytes).sum::<usize>() < 180 << 20);
        drop(open);
        assert!(windows.is_empty() && windows.open().bytes == MOST_BYTES);
    }

    #[test]
    fn no_frame_is_made_while_more_than_a_little_is_unsent() {
        let (mut window, context) = (Windows::default().open(), &mut Context::from_waker(Waker::noop()));
        let mut frames = Vec::new();
        while window.poll_sent(context).is_ready() {
            frames.push(window.send(vec![0; UNSENT_BYTES / 4]));
            assert!(frames.len() <= 4);
        }
        drop(frames);
        assert!(window.poll_sent(context).is_ready());
    }
}
