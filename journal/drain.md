# Downloads during a restart

## Problem

A node closed every request 60 s after SIGTERM. A transcode that read a master at its own pace lost its download in a restart that
`can-stop` had approved. ffmpeg 5.1 and 9.0 then exited with 0, after 190 and 211 of 288 frames. The response was visibly short of its
`Content-Length`, so the exit status is ffmpeg's defect, but the routine upgrade was what triggered it.

## Options

None was measured; they differ in what they guarantee.

| Option | Verdict |
|---|---|
| A longer `drain_timeout` | Any value is shorter than some film |
| `can-stop` refuses while a download runs | A download can start between the answer and the signal, and a busy node always has one |
| Hand the socket to the new process | The TLS and HTTP state would have to move too, between two releases |
| No timeout for any request | A client that trickles an upload could block a restart, although an interrupted upload fails visibly and is retried |
| No timeout for GetObject only | Chosen. The kernel already closes a connection without progress after `s3.idle_timeout`, so no progress timer was added |

The connection owns the token that keeps the node running, from the authorization of the request to the last flush. The response body
cannot own it: hyper drops a body while up to 512 KiB of it are still in its buffer, which a slow reader needs seconds for.

The operator can still interrupt downloads, with a second signal or `cluster.download_drain_timeout`. That is a separate key, because an
existing `drain_timeout` was chosen without this consequence in mind.

## The other timeouts on the path

- systemd killed the node after 90 s. The unit now has no stop timeout. `EXTEND_TIMEOUT_USEC` would keep one for a frozen process, but needs
  a notification socket, and the runbook already kills a frozen node by hand.
- HAProxy's timeouts count inactivity only, and the generated file has neither `on-marked-down` nor `hard-stop-after`. A test now downloads
  through a real HAProxy while its node restarts.

## Left

- The upgrade from 0.4.0 itself stops the old program, which still closes downloads after its `drain_timeout`.
- The answer of `can-stop` is older by the length of the drain when the disks go away.
- The node exits once the kernel has the last bytes. A reboot within the next seconds can lose those in the socket's buffer.
