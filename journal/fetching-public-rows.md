# What the wide storm costs the queries

## The problem

With one copy and no other traffic, the wide storm took 12.5 CPU seconds, 8.5 of them in the evaluators. Two of those went to public views, in cache misses that waited for one another:

- A row that an index gave was hashed twice more, to learn whether the reader's version had it.
- A tenant that follows a large change looked all its keys up, and then each of its rows.
- Each new interest searched the sorted list of its key's readers.
- The texts of a batch's keys were hashed one miss at a time.

## The options

| option | |
|---|---|
| read public views in place | A join would have to translate symbols between two tables, and check versions. It would save the copying, which is a third of those two seconds. Not built. |
| a bitmap of tenants for each bucket of keys | It grows with the tenants times the buckets. Not built. |
| huge pages for the whole heap | In one pair of runs the evaluators' own time was the same, and the kernel's rose from 0.75 to 2.1 s. |
| **number the rows, and take each step for 64 keys at once** | chosen |

An index now lists numbers, and a row's record has its versions. Lists of readers are appended to, and lose their duplicates when they grow.

## Figures

Samples of single runs on a busy machine.

| | before | after |
|---|---|---|
| finding rows, and their versions | 0.77 s | 0.22 |
| interests | 0.52 | 0.17 |
| the evaluators, without the kernel: storm | 7.6 | 6.1 |
| restore | 6.4 | 6.5 |

**A wrong guess** was that the largest item of the profile, an unnamed fold, was the search of the index. It was the hashing of texts, which got its prefetch afterwards, and is not in these figures.

The rest is flat: no function has 4%, in the storm or outside it. A changed row of a view costs 2 µs, spread over the cold tables of the five or so queries that read it.

## Folds

The streams' folds after the deep storm took 3 to 13 CPU seconds, in the background, where its programs took 0.8. A tally now keeps each row's hash, and tries the slot after the last before it hashes.
To cancel 2.25 million rows took 2.0, 2.9 and 3.2 s, and takes 0.7, 0.9 and 1.0. In a shuffled order it took 3.7 to 4.6, and takes 2.7 to 2.8.
