-- One statement per line, run in order on both servers. Many are meant to fail.
CREATE TABLE sample (a int, b text, d char(3))
INSERT INTO sample VALUES (1, 'none', 'a'), (2, 'x;"y', NULL)
COPY sample (b, a) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE *)
COPY sample TO STDOUT WITH CSV DELIMITER ';' NULL 'none' FORCE QUOTE d
COPY (SELECT '\.' AS "a,b" ORDER BY 1) TO STDOUT (FORMAT csv, HEADER true)
COPY sample FROM STDIN (FORMAT csv, HEADER true)
COPY sample FROM STDIN (FORMAT csv, HEADER match)
COPY sample (z) TO STDOUT
COPY sample (a, a) TO STDOUT
COPY sample TO STDOUT (FORMAT json)
COPY sample TO STDOUT (FORMAT csv, FORMAT csv)
COPY sample TO STDOUT (absent 1)
COPY sample TO STDOUT (HEADER maybe)
COPY sample TO STDOUT (DELIMITER 'a')
COPY sample TO STDOUT (DELIMITER ',,')
COPY sample TO STDOUT (QUOTE '"')
COPY sample TO STDOUT (FORMAT csv, QUOTE ',')
COPY sample (a) TO STDOUT (FORMAT csv, FORCE_QUOTE (b))
