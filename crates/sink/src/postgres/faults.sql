-- Why the table $1 could not be kept equal to an answer with the columns $2, a JSON array of names. See fitness.rs.
WITH
-- The table, and its partitions.
tables AS (
    SELECT oid::regclass AS id, relkind, relpersistence, relreplident, relhastriggers FROM pg_class
    WHERE oid = ANY (ARRAY(SELECT relid FROM pg_partition_tree($1::regclass)) || $1::regclass)
),
columns AS (
    SELECT *, $2::jsonb ? attname AS is_written FROM pg_attribute
    WHERE attrelid = $1::regclass AND attnum > 0 AND NOT attisdropped
)
SELECT format('%s is no ordinary table', id) FROM tables WHERE relkind NOT IN ('r', 'p')
UNION ALL
SELECT format('%s inherits from it, and so adds rows', inhrelid::regclass)
FROM tables JOIN pg_inherits ON inhparent = id WHERE relkind = 'r'
UNION ALL
SELECT 'its row-level security applies to the sink''s role' WHERE row_security_active($1::regclass)
UNION ALL
SELECT format('the rule %I rewrites its inserts or deletes; use a trigger', rulename)
FROM pg_rewrite WHERE ev_class = $1::regclass AND ev_type IN ('3', '4') AND ev_enabled <> 'D'
UNION ALL
SELECT format('its column %I is generated', attname) FROM columns WHERE is_written AND attgenerated <> ''
UNION ALL
SELECT format('the collation of its column %I takes different texts for equal', attname)
FROM columns JOIN pg_collation c ON c.oid = attcollation WHERE is_written AND NOT collisdeterministic
UNION ALL
SELECT format('its column %I is NOT NULL, is not in the answer, and has no default', attname)
FROM columns JOIN pg_type t ON t.oid = atttypid
WHERE NOT is_written AND attnotnull AND NOT atthasdef AND attidentity = '' AND typdefault IS NULL
    AND NOT (SELECT bool_or(relhastriggers) FROM tables)
UNION ALL
SELECT format('its foreign key %I changes its rows when another table changes; make that NO ACTION', conname)
FROM tables JOIN pg_constraint ON conrelid = id
WHERE contype = 'f' AND (confdeltype NOT IN ('a', 'r') OR confupdtype NOT IN ('a', 'r'))
UNION ALL
SELECT format('the foreign key %I of %s would refuse to let a row be replaced; make that NO ACTION DEFERRABLE',
              conname, conrelid::regclass)
FROM tables
JOIN pg_constraint ON oid = ANY (ARRAY(SELECT tgconstraint FROM pg_trigger WHERE tgrelid = id)) AND confrelid = id
WHERE confdeltype = 'r' OR confdeltype = 'a' AND NOT condeferrable
UNION ALL
SELECT format('%s is published without a replica identity, so Postgres refuses deletes; give it REPLICA IDENTITY FULL', id)
FROM tables
WHERE CASE WHEN relkind = 'r' AND relreplident <> 'f' THEN
    CASE WHEN pg_get_replica_identity_index(id) IS NULL THEN EXISTS (
        SELECT FROM pg_publication, pg_get_publication_tables(pubname::text) published
        WHERE pubdelete AND (published.relid = id OR published.relid IN (SELECT pg_partition_ancestors(id)))
    ) END
END
