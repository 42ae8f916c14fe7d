# Bug 851: `status` hid a full disk

**Found by** [following the runbooks](../following-the-runbooks.md).

**How it showed.** The log servers were below their low watermark, and every write got `503`. `status` showed all nodes healthy, and no reason.

**The fix.** The servers already reported their room, for the metrics. A node now has `disk_is_full`, and the status a problem. The command still exits with 0, as a rising floor may free the disk by itself.

**The test.** `tests/system/disks/test_status_names_a_low_disk.py`.
