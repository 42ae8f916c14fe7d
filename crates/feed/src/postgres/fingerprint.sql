-- The rows of the catalog that decide what the stream says of the fed tables. See fingerprint.rs.
-- $1 is the publication's name. $2 and $3 have the table and the number of each column that is fed.
-- $4 and $5 have the table and the name, in lower case, of each column that is left to its default as the table lacks it.
-- With $6 the other columns count too, as they did in version 0.5.0.
WITH RECURSIVE
fed (table_id, number) AS (SELECT * FROM unnest($2, $3)),
-- The fed tables, and their partitions.
tree (id) AS (
    SELECT unnest($2)
    UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id
    WHERE (SELECT relispartition FROM pg_class WHERE oid = inhrelid)
),
tables AS (SELECT oid, xmax, relfilenode, relreplident FROM pg_class WHERE oid = ANY (ARRAY(TABLE tree))),
publication AS (SELECT oid, xmin, xmax FROM pg_publication WHERE pubname = $1),
-- A partition may be published by way of an ancestor.
family (id) AS (SELECT oid FROM tables UNION SELECT inhparent FROM family JOIN pg_inherits ON inhrelid = id),
members AS (SELECT oid, reltype, relnamespace FROM pg_class WHERE oid = ANY (ARRAY(TABLE family))),
listed AS (
    SELECT oid, xmin, xmax, prrelid FROM pg_publication_rel
    WHERE prpubid = (SELECT oid FROM publication) AND prrelid = ANY (ARRAY(TABLE family))
),
-- The types of the fed columns, and those of which they are made.
type_ids (id) AS (
    SELECT (SELECT atttypid FROM pg_attribute WHERE attrelid = table_id AND attnum = number) FROM fed
    UNION
    SELECT unnest((
        SELECT ARRAY[typelem, typbasetype]
            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
            || ARRAY(SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid))
        FROM pg_type WHERE oid = id
    )) FROM type_ids
),
types AS (SELECT oid, typname, typnamespace, typrelid FROM pg_type WHERE oid = ANY (ARRAY(TABLE type_ids))),
facts (fact, xmax) AS (
    SELECT concat_ws(' ', 'publication', oid, xmin), xmax FROM publication
    UNION ALL
    SELECT concat_ws(' ', 'listed', oid, xmin), xmax FROM listed
    UNION ALL
    SELECT concat_ws(' ', 'listed schema', oid, xmin), xmax FROM pg_publication_namespace
    WHERE pnpubid = (SELECT oid FROM publication) AND pnnspid IN (SELECT relnamespace FROM members)
    UNION ALL
    SELECT concat_ws(' ', 'parent', inhrelid, inhparent, xmin), xmax FROM pg_inherits
    WHERE inhrelid = ANY (ARRAY(TABLE family))
    UNION ALL
    -- A table's row type is renamed, moved and dropped with it, and is not touched by TRUNCATE or VACUUM FULL.
    SELECT concat_ws(' ', 'name', oid, xmin), xmax FROM pg_type WHERE oid = ANY (ARRAY(SELECT reltype FROM members))
    UNION ALL
    SELECT concat_ws(' ', 'schema', oid, nspname), xmax FROM pg_namespace WHERE oid IN (SELECT relnamespace FROM members)
    UNION ALL
    -- Only a table that no publication lists can be made unlogged, and only its file shows that it was.
    -- The file also shows that a partition was truncated, which deletes rows that the stream does not name.
    SELECT concat_ws(' ', 'file', oid, relfilenode), xmax FROM tables
    WHERE oid NOT IN (SELECT prrelid FROM listed) OR oid <> ALL ($2)
    UNION ALL
    SELECT concat_ws(' ', 'column', attrelid, attnum, attname, atttypid, atttypmod, attgenerated,
                     CASE WHEN (attrelid, attnum) IN (TABLE fed) THEN xmin END), xmax
    FROM pg_attribute WHERE attrelid = ANY ($2) AND attnum > 0 AND ($6 OR (attrelid, attnum) IN (TABLE fed))
    UNION ALL
    SELECT concat_ws(' ', 'gained', attrelid, attnum), xmax FROM pg_attribute
    WHERE attrelid = ANY ($4) AND attnum > 0 AND (attrelid, lower(attname)) IN (SELECT * FROM unnest($4, $5))
    UNION ALL
    -- The key was unique for as long as this has existed. A constraint outlasts REINDEX CONCURRENTLY, and an index CLUSTER.
    SELECT concat_ws(' ', 'key', coalesce(c.oid, indexrelid)), coalesce(c.xmax, i.xmax)
    FROM pg_index i JOIN tables t ON indrelid = t.oid
    LEFT JOIN pg_constraint c ON conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')
    WHERE indrelid = ANY ($2) AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
    UNION ALL
    SELECT concat_ws(' ', 'label', oid, xmin), xmax FROM pg_enum WHERE enumtypid = ANY (ARRAY(TABLE type_ids))
    UNION ALL
    SELECT concat_ws(' ', 'fields', oid, relnatts), xmax FROM pg_class WHERE oid = ANY (ARRAY(SELECT typrelid FROM types))
    UNION ALL
    SELECT concat_ws(' ', 'field', attrelid, attnum, xmin), xmax FROM pg_attribute
    WHERE attrelid = ANY (ARRAY(SELECT typrelid FROM types)) AND attnum > 0
    UNION ALL
    SELECT current_setting('lc_monetary'), '0' FROM types WHERE oid = 'money'::regtype
),
-- The transactions that this query takes for running, and that have replaced or deleted one of those rows.
writers (id) AS (
    SELECT (oldest + distance)::text::xid8
    FROM facts,
        LATERAL (SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint) AS snapshot (oldest),
        LATERAL (SELECT (xmax::text::bigint - oldest) & 4294967295) AS after (distance)
    WHERE xmax <> '0'::xid AND distance < 2147483648
)
SELECT
    (SELECT to_hex(hashtextextended(string_agg(fact, ',' ORDER BY fact COLLATE "C") COLLATE "C", 0)) FROM facts),
    (SELECT bool_or(pg_xact_status(id) <> 'aborted') FROM writers),
    (SELECT min(typname::text) FROM types WHERE typnamespace = 'pg_catalog'::regnamespace AND typname ~ '^(reg|aclitem)'),
    -- Which transactions others cannot see yet; but not if those may be waiting for the feed, as a synchronous standby.
    (SELECT pg_current_snapshot() WHERE NOT ARRAY['*', lower(current_setting('application_name'))]
        && regexp_split_to_array(lower(current_setting('synchronous_standby_names')), '[\s,()"]+'))
