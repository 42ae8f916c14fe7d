# Bug 1255: an image was renewed only after it had been lost

**Found by** a loss of power on twelve hosts.

**How it showed.** Sixteen copies had written an image a minute before, and two went on from it. The others loaded, and their logs gave no reason.

**The cause.** An image is dropped once its tail has a quarter of its size, or 4 MiB. Its renewal had by then been planned for a minute after the last, and nothing changed that plan. So after a storm, or in traffic that fills a tail sooner, a copy had no image for the rest of each minute. That this struck those fourteen is inferred. The simulation shows it.

**The fix.** Once a tail is half full or lost, the renewal is planned again, for 15 s after the last. A tail that fills within 15 s still leaves its copy without an image meanwhile.

**The cost.** Such a copy writes up to four times as many images, within the same 16 MiB a second.

**The test.** `an_image_is_renewed_before_steady_traffic_has_filled_its_tail`, in the simulation.
