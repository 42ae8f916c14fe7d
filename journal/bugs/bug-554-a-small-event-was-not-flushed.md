# Bug 554: a small event was not flushed

## The problem
A program in Go got a diff 151 s after its write, and kept its lease meanwhile. Go's client asks for gzip by itself. The gateway [stores](../compressed-responses.md) a frame of under 4 kB as one block,
which ended on a byte, and that is enough for zlib. Go's inflater hands nothing on before an empty stored block, the last block, or 32 KiB. Every client that had been tried was built on zlib.

## The fix
Each stored frame now ends with an empty stored block, a sync flush, as a deflated one did already. It costs five bytes. To compress no stream would have cost large snapshots their gain, and to
tell Go's users to turn gzip off would have mended only those who read that.

## The clients
All watched one query at once, on a busy machine with a debug build. Four small diffs came 3 s apart, and then one of 6 kB. Each figure is the slowest of the four small ones, in milliseconds from the start of the write.
nginx 1.22 ran with a bare `proxy_pass`, and again with HTTP/1.1 upstream and `gzip on` for all types.

| client | asks for gzip | before, direct | direct | nginx | nginx with gzip |
|---|---|---|---|---|---|
| Go 1.26, `net/http` | yes | **12,024**: not before the large diff | 13 | 37 | 35 |
| Java 17, `HttpClient` | no | 20 | 36 | 36 | 36 |
| the same, with bytes from a `GZIPInputStream` | by hand | 22 | 36 | 36 | 38 |
| the same, with a `BufferedReader` on that | by hand | **never** | **never** | **never** | **never** |
| Node 20, `fetch` | yes | 23 | 37 | 36 | 36 |
| Python's `urllib` | no | 14 | 19 | 36 | 36 |
| `requests` 2.34, `iter_lines` | yes | 14 | 15 | 36 | 36 |
| `httpx` 0.29 | yes | 12 | 16 | 36 | 35 |
| `aiohttp` 3.14 | yes | 13 | 36 | 36 | 36 |
| curl 7.88, `--compressed -N` | yes | 13 | 37 | 36 | 36 |
| Chromium 156, `fetch` | yes | 19 | 35 | 38 | 36 |

"Never" is not within the run's 35 s, and includes the snapshot. The row above it shows that the bytes were there. A `GZIPInputStream` says that more is available until its end, so a `Reader` goes on filling its buffer.
Java asks for no gzip by itself, and the manual now tells those who do.
