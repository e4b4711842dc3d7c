-- A subscript of jsonb means the same in a definition as in a query.
CREATE TABLE documents (id int, body jsonb, positions int[] DEFAULT ARRAY[0], first jsonb GENERATED ALWAYS AS (body[0]) STORED, nested jsonb GENERATED ALWAYS AS ((documents.body || '{}')['items'][positions[1]]['1']) STORED)
CREATE UNIQUE INDEX first_element ON documents ((body['0']))
INSERT INTO documents (id, body) VALUES (1, '[5, 6]'), (2, '7'), (3, '{"0": 8, "items": [[1, 2]]}') RETURNING *
INSERT INTO documents (id, body) VALUES (4, '[5, 7]') ON CONFLICT ((body['0'])) DO UPDATE SET id = 5 RETURNING id
INSERT INTO documents (id, body) VALUES (6, '[8]') ON CONFLICT DO NOTHING
SELECT id FROM documents WHERE body['0'] = '5'
ALTER TABLE documents ADD CONSTRAINT has_element CHECK (body[0] IS NOT NULL OR id = ANY ('{2}'::int[]))
INSERT INTO documents (id, body) VALUES (7, '9')
ALTER TABLE documents RENAME body TO content
INSERT INTO documents (id, content) VALUES (8, '10')
CREATE DOMAIN list AS jsonb CHECK (VALUE[0] IS NOT NULL)
SELECT '[1]'::list
SELECT '1'::list
