# limits-large-posts-never-catch-up (open)

Found by a model testing 0.9.0, whose code the line numbers name. [Its script](../../bugs/limits-large-posts-never-catch-up) shows it.

Kind: collapse that feeds itself, after an ordinary outage. Nothing is lost, but the senders' backlog grows for as long as they keep sending.

Promise: the brief's second failure at scale, "the backlog grows without bound". docs/settings.md: under overload "each stream gets a share of each epoch, and at least one batch". docs/http.md allows posts of 8 MiB, and says after a 503 to "send the same request again".

Trigger: many HTTP senders whose large posts take seconds to upload, and which are all ready at once. The script has 400 senders, each with 7.4 MB a minute at 2 MB/s and a retry after about a second, and stops all nodes for 45 s. Default limits of the HTTP port.

Seen, 2 of 2: about 600,000 events a second were taken before the stop. Afterwards 210,000 to 430,000 were, while the senders uploaded 350 to 390 MB/s in place of 50, and fell 10 to 15 s further behind in every 30. 98% of the posts got 503 "this node holds too many large requests". `status` was healthy.

With no fault at all, such senders sending as fast as they can got 1,140,000 events a second through when they were 100, 290,000 when 400, and 80,000 when 800. The same nodes took 3,700,000 from 40 fast senders. During the collapse they used 1.4 of 5 cores, half of it to read bodies that they then dropped.

Cause (read; the rates fit it): the 64 MiB for large requests is charged piece by piece as bytes arrive (gateway/limits/Upload.java:28), and whichever upload's next piece finds it full is refused and thrown away (gateway/http/Exchange.java:126), however far it has come.

New uploads are always let in, so they push out the nearly finished ones. With n uploads under way, a post of s bytes survives with a chance of about exp(-n * s / 64 MiB), and each refusal makes another try.

Elsewhere (read): the Redis port's large commands and the HTTP port's other large bodies use the same `Upload` and budget, so a large `/v1/read` or update is refused alike meanwhile.
