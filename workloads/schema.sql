-- The tables of the payment workload. `redoguard bench --load-only` creates them and loads the accounts.

CREATE TABLE accounts (
    account_id bigint PRIMARY KEY,
    balance    bigint NOT NULL
);

CREATE TABLE payments (
    payment_id  bigint PRIMARY KEY,
    debtor_id   bigint NOT NULL,
    creditor_id bigint NOT NULL,
    amount      bigint NOT NULL CHECK (amount > 0),
    created_at  timestamptz NOT NULL DEFAULT now(),
    message     text NOT NULL
);
