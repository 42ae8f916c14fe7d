-- The tables whose updates and deletes Postgres refuses, or would refuse, for their being published. See publication.rs.
-- $1 is the publication's name, and $2 has the fed tables. What the feed's own publication lists is looked at too.
WITH RECURSIVE
publication AS (
    SELECT oid, pg_has_role(pubowner, 'USAGE') AND NOT puballtables AS is_own,
           -- The column came with Postgres 18.
           coalesce(to_jsonb(p) ->> 'pubgencols' = 'n', false) AS lacks_generated
    FROM pg_publication p WHERE pubname = $1
),
listed (id) AS (SELECT prrelid FROM pg_publication_rel JOIN publication p ON p.oid = prpubid WHERE is_own),
tree (root, id) AS (
    SELECT id, id FROM (TABLE listed UNION SELECT unnest($2)) roots
    UNION SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = id
    WHERE (SELECT relispartition FROM pg_class WHERE oid = inhrelid)
),
-- The numbers of the columns in each replica identity.
identities (root, id, numbers) AS (
    SELECT root, id, CASE relreplident
        WHEN 'f' THEN ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = id AND NOT attisdropped)
        ELSE (SELECT indkey[:indnkeyatts - 1] FROM pg_index WHERE indrelid = id AND indisvalid AND indimmediate
              AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary END)
    END
    FROM tree JOIN pg_class c ON c.oid = id WHERE c.oid = ANY (ARRAY(SELECT id FROM tree)) AND relkind = 'r'
),
harms (root, id, harm) AS (
    SELECT root, id, CASE
        WHEN numbers IS NULL THEN 'no identity'
        WHEN 'v' = ANY (generated) THEN 'virtual'
        WHEN 's' = ANY (generated) AND (SELECT lacks_generated AND NOT is_own FROM publication) THEN 'stored'
    END
    FROM identities,
        LATERAL (SELECT ARRAY(SELECT attgenerated FROM pg_attribute WHERE attrelid = id AND attnum = ANY (numbers))) _ (generated)
)
SELECT 'no option', '', '', false, true FROM publication WHERE is_own AND lacks_generated
UNION ALL (
    SELECT DISTINCT ON (root) harm, root::regclass::text, id::regclass::text, root = ANY ($2), root IN (TABLE listed)
    FROM harms WHERE harm IS NOT NULL
)
