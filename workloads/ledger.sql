-- A double-entry ledger whose transfers are calls of one function. The caller loads `members` and `wallets`.
DROP SCHEMA IF EXISTS ledger CASCADE;
CREATE SCHEMA ledger;

CREATE TABLE ledger.members (
    member_id    integer PRIMARY KEY,
    is_suspended boolean NOT NULL DEFAULT false
);

CREATE TABLE ledger.wallets (
    wallet_id     bigint PRIMARY KEY,
    member_id     integer NOT NULL REFERENCES ledger.members,
    credit_limit  bigint NOT NULL,
    balance       bigint NOT NULL DEFAULT 0,
    posting_count bigint NOT NULL DEFAULT 0,
    CHECK (balance + credit_limit >= 0)
);

CREATE TABLE ledger.transfers (
    transfer_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    reference   uuid NOT NULL UNIQUE,
    payer_id    bigint NOT NULL REFERENCES ledger.wallets,
    payee_id    bigint NOT NULL REFERENCES ledger.wallets,
    amount      bigint NOT NULL CHECK (amount > 0),
    is_settled  boolean NOT NULL,
    created_at  timestamptz NOT NULL DEFAULT now(),
    document    text NOT NULL
);

CREATE TABLE ledger.postings (
    wallet_id      bigint REFERENCES ledger.wallets,
    posting_number bigint,
    transfer_id    bigint NOT NULL REFERENCES ledger.transfers,
    amount         bigint NOT NULL,
    balance_after  bigint NOT NULL,
    PRIMARY KEY (wallet_id, posting_number)
);

CREATE TABLE ledger.notifications (
    notification_id bigserial PRIMARY KEY,
    member_id       integer NOT NULL REFERENCES ledger.members,
    transfer_id     bigint NOT NULL
);

CREATE FUNCTION ledger.add_posting(p_transfer_id bigint, p_wallet_id bigint, p_amount bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    wallet record;
BEGIN
    UPDATE ledger.wallets SET balance = balance + p_amount, posting_count = posting_count + 1
    WHERE wallet_id = p_wallet_id RETURNING member_id, posting_count, balance INTO STRICT wallet;
    INSERT INTO ledger.postings VALUES (p_wallet_id, wallet.posting_count, p_transfer_id, p_amount, wallet.balance);
    IF p_amount > 0 THEN
        INSERT INTO ledger.notifications (member_id, transfer_id) VALUES (wallet.member_id, p_transfer_id);
    END IF;
END $$;

-- Returns the transfer_id, which is that of the first call if p_reference is known.
CREATE FUNCTION ledger.make_transfer(p_reference uuid, p_payer_id bigint, p_payee_id bigint, p_amount bigint, p_document text)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    can_pay   boolean;
    result_id bigint;
BEGIN
    -- PostgreSQL needs these locks, in this order.
    PERFORM FROM ledger.wallets WHERE wallet_id IN (p_payer_id, p_payee_id) ORDER BY wallet_id FOR NO KEY UPDATE;
    SELECT balance + credit_limit >= p_amount AND NOT is_suspended INTO STRICT can_pay
    FROM ledger.wallets JOIN ledger.members USING (member_id) WHERE wallet_id = p_payer_id;
    INSERT INTO ledger.transfers (reference, payer_id, payee_id, amount, is_settled, document)
    VALUES (p_reference, p_payer_id, p_payee_id, p_amount, can_pay, p_document)
    ON CONFLICT (reference) DO NOTHING RETURNING transfer_id INTO result_id;
    IF NOT FOUND THEN
        RETURN (SELECT transfer_id FROM ledger.transfers WHERE reference = p_reference);
    END IF;
    IF can_pay THEN
        PERFORM ledger.add_posting(result_id, p_payer_id, -p_amount);
        PERFORM ledger.add_posting(result_id, p_payee_id, p_amount);
    END IF;
    RETURN result_id;
END $$;

-- Each column counts the violations of one invariant.
CREATE VIEW ledger.violations AS SELECT
    (SELECT count(*)
     FROM ledger.wallets
     LEFT JOIN (SELECT wallet_id, sum(amount) AS total, count(*) AS row_count FROM ledger.postings GROUP BY wallet_id) AS sums
         USING (wallet_id)
     WHERE balance <> coalesce(total, 0) OR posting_count <> coalesce(row_count, 0)) AS wrong_wallet_count,
    (SELECT count(*)
     FROM (SELECT balance_after, sum(amount) OVER (PARTITION BY wallet_id ORDER BY posting_number) AS total
           FROM ledger.postings) AS running_sums
     WHERE balance_after <> total) AS wrong_posting_count,
    (SELECT count(*)
     FROM ledger.transfers
     LEFT JOIN (SELECT transfer_id, min(amount) AS debit, max(amount) AS credit, count(*) AS row_count
                FROM ledger.postings GROUP BY transfer_id) AS sums USING (transfer_id)
     WHERE CASE WHEN is_settled THEN row_count IS DISTINCT FROM 2 OR debit <> -amount OR credit <> amount
                ELSE row_count IS NOT NULL END) AS wrong_transfer_count,
    (SELECT count(*) FROM ledger.transfers WHERE is_settled)
        - (SELECT count(*) FROM ledger.notifications) AS missing_notification_count;
