# Compressed responses

One event of the deep storm has 86 MB, which is 0.7 s at 1 Gbit/s before the client can act.

| option | why not |
|---|---|
| a compression layer around the router | It keeps a compressor for each response. At about 300 kB, 100,000 streams would take 30 GB. |
| a gzip member for each frame | It needs no state, but common clients decode only the first member. |
| zstd, with a frame for each of ours | It needs no state either, and is faster. But Python's httpx needs a further package for it, and older versions of Node lack it. |
| **deflate blocks that refer to no earlier frame, in one gzip member** | chosen |

A thread has one compressor, which is reset for each frame, and a response keeps only its CRC. A frame under 4 kB is a stored block, with five bytes more: most diffs are that small, and their wait is what counts.

Clients that send `Accept-Encoding: gzip` by default, such as httpx, `fetch` and browsers, gain without a change. The price is a gateway's CPU for large events, which on loopback buys nothing.

## In the deep storm

On a busy machine, with one copy and a client that only reads, the event of 86 MB shrinks to 28 MB. Its HTTP thread then takes 0.32 s in place of 0.06, and the last diff comes that much later.
So gzip gains on any link slower than about 2 Gbit/s, and hides behind any client that parses less than 270 MB a second. It stays on in the clients.
To store frames for as long as the socket takes them at once would serve the others too, and was not built.
