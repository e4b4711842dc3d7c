-- Makes a payment exactly once, in one round trip. The tables are those of workloads/schema.sql.
CREATE OR REPLACE FUNCTION post_payment(p_payment_id bigint, p_debtor_id bigint, p_creditor_id bigint, p_amount bigint)
RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    -- The primary key resolves an unknown outcome: no row is inserted if an earlier attempt has committed.
    INSERT INTO payments (payment_id, debtor_id, creditor_id, amount, message)
    VALUES (p_payment_id, p_debtor_id, p_creditor_id, p_amount, '') ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        PERFORM FROM payments
        WHERE payment_id = p_payment_id AND debtor_id = p_debtor_id AND creditor_id = p_creditor_id AND amount = p_amount;
        IF FOUND THEN RETURN 'duplicate'; END IF;
        RAISE data_exception USING MESSAGE = format('payment_id=%s belongs to another payment', p_payment_id);
    END IF;
    -- An UPDATE of no row is not an SQL error. RAISE rolls the whole call back.
    UPDATE accounts SET balance = balance - p_amount WHERE account_id = p_debtor_id;
    IF NOT FOUND THEN RAISE data_exception USING MESSAGE = format('account_id=%s does not exist', p_debtor_id); END IF;
    UPDATE accounts SET balance = balance + p_amount WHERE account_id = p_creditor_id;
    IF NOT FOUND THEN RAISE data_exception USING MESSAGE = format('account_id=%s does not exist', p_creditor_id); END IF;
    RETURN 'settled';
END $$;
