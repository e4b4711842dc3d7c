DROP TABLE IF EXISTS catalog_payments, "catalog_Order", catalog_清算;
CREATE TABLE catalog_payments (
    bank char(4) DEFAULT 'it''s', id bigint DEFAULT -1, reference uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE,
    amount numeric(18,2) DEFAULT 0.5, rate numeric DEFAULT 0, attempts smallint CHECK (attempts < 10),
    status varchar(10) DEFAULT 'new', note text DEFAULT NULL, body bytea, is_final boolean DEFAULT 'f',
    value_date date DEFAULT '20240131', "time" timestamp(3) DEFAULT current_timestamp,
    created timestamptz DEFAULT now(), delay interval DEFAULT '90 min', term interval day to second(2),
    PRIMARY KEY (id, bank)
);
CREATE INDEX ON catalog_payments (status, "time" DESC, amount NULLS FIRST);
CREATE UNIQUE INDEX catalog_by_note ON catalog_payments (note);
CREATE TABLE "catalog_Order" ("Id" int CONSTRAINT catalog_key PRIMARY KEY, size int DEFAULT 5000000000);
ALTER TABLE "catalog_Order" ADD CONSTRAINT is_small CHECK (size < "Id") NOT VALID;
ALTER TABLE "catalog_Order" RENAME size TO item_count;
CREATE TABLE catalog_清算 (a int);
ALTER TABLE catalog_清算 ADD COLUMN b varchar NOT NULL DEFAULT '';
