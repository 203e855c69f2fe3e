create table if not exists readings (taken timestamptz not null default now(), kelvin real not null);
