# Joins a batch at a time

**The problem.** The deep storm took the programs 6.0 CPU seconds, and its restore 7.8, against a roofline of 0.5 and 0.7. Threads had been tried, and gained nothing on hosts of two cores.
A profile put 35% in text, 26% in tables and 15% in joins. A join waited for one cache miss at a time, since each row's next search depended on its last.

**What was built.** The bytecode, the planner, counting and ranked deletion are as they were. A register now holds a column of up to 1,024 words, and each step is a few tight loops over it.
Chunks are decoded straight into such columns, and encoded straight from records. The interpreter of single rows is gone, and so are the threads within a join or a table.
