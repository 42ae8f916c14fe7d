# Bug 140: workers wait out a repeated trial though the bad row is gone

**Found by.** A second developer, in an attack on the fixes of bugs 44 and 80.

**How it showed.** A program on two workers had run out of work for a minute. The row that caused it was deleted, and the program stayed failed until the pause after its last trial was over. Trials and pauses grow with the time for which it has been failing.

**Cause.** A trial of unchanged inputs gives way to any change. But a worker sees only the changes of its partition. One that had followed a peer into a trial took that for a new one, and one whose partition had not changed sat out its pause.

**Fix.** Each worker tells the others whether its inputs are those of its last trial, and a trial is a repeat if all say so. A worker follows a peer into a trial at once.

**Cost.** One more message between workers, `Unchanged`, which is sent only while format 8 is in force.

**Test.** `workers_that_have_long_run_out_of_work_give_way_to_the_deletion_of_the_cause`, in `sim/src/edges.rs`.
