-- pg_dump of the store into which commit c804446 restored the backup of its sample pilot.
CREATE FUNCTION public.decode_name(name bytea) RETURNS text
    LANGUAGE plpgsql IMMUTABLE STRICT
    AS $$
BEGIN
  RETURN convert_from(name, 'UTF8');
EXCEPTION WHEN data_exception THEN
  RETURN encode(name, 'escape');
END $$;
CREATE TABLE public.actuators (
    site_id integer NOT NULL,
    asset_id integer NOT NULL,
    name bytea NOT NULL,
    label text GENERATED ALWAYS AS (public.decode_name(name)) STORED,
    checksum integer
);
CREATE TABLE public.alarm_actions (
    time_ms bigint,
    site_id integer,
    alarm text,
    action text,
    raised_ms bigint,
    until_ms bigint,
    author bytea,
    action_id bigint NOT NULL,
    checksum integer
);
CREATE TABLE public.announced_epochs (
    site_id integer NOT NULL,
    epoch bigint NOT NULL,
    boot_ms bigint NOT NULL,
    checksum integer
);
CREATE TABLE public.backup_keys (
    site_id integer,
    epoch bigint,
    first_sequence bigint,
    last_sequence bigint,
    checksum integer
);
CREATE TABLE public.clock_steps (
    site_id bigint NOT NULL,
    epoch bigint NOT NULL,
    previous_epoch bigint,
    step_ms bigint,
    checksum integer
);
CREATE TABLE public.conflicts (
    site_id integer NOT NULL,
    epoch bigint NOT NULL,
    sequence bigint NOT NULL,
    slot bytea NOT NULL
);
CREATE TABLE public.damage_reports (
    site_id integer NOT NULL,
    damage_key bigint NOT NULL
);
CREATE TABLE public.damaged_keys (
    site_id integer,
    epoch bigint,
    first_sequence bigint,
    last_sequence bigint,
    checksum integer
);
CREATE TABLE public.details (
    kind_id integer NOT NULL,
    detail integer NOT NULL,
    name text NOT NULL
);
CREATE TABLE public.kinds (
    kind_id integer NOT NULL,
    name text NOT NULL
);
CREATE TABLE public.orders (
    order_id bigint NOT NULL,
    site_id integer NOT NULL,
    asset_id integer,
    action integer,
    setting real,
    expires_at_ms bigint,
    author bytea NOT NULL,
    submitted_ms bigint,
    state integer,
    acknowledged_ms bigint,
    has_copy integer,
    target_id bigint,
    is_authentic integer,
    refusal bytea NOT NULL,
    sequence bigint,
    start_key bigint DEFAULT 0 NOT NULL,
    logged_base_version bigint DEFAULT 0 NOT NULL,
    may_lack_release integer DEFAULT 0 NOT NULL,
    checksum integer
);
CREATE TABLE public.record_rows (
    epoch bigint NOT NULL,
    sequence bigint NOT NULL,
    time_ms bigint NOT NULL,
    amount bigint NOT NULL,
    volume_ml bigint NOT NULL,
    site_id integer NOT NULL,
    value real NOT NULL,
    kind_id smallint NOT NULL,
    detail smallint NOT NULL,
    asset_id smallint NOT NULL,
    checksum integer
);
CREATE TABLE public.replicated_keys (
    site_id integer NOT NULL,
    last_epoch bigint,
    last_sequence bigint
);
CREATE TABLE public.sites (
    site_id integer NOT NULL,
    name bytea NOT NULL,
    is_gateway integer NOT NULL,
    is_retired integer NOT NULL,
    label text GENERATED ALWAYS AS (public.decode_name(name)) STORED,
    checksum integer
);
CREATE TABLE public.totalisers (
    site_id integer NOT NULL,
    asset_id integer NOT NULL,
    name bytea NOT NULL,
    is_river integer NOT NULL,
    total_ml bigint NOT NULL,
    label text GENERATED ALWAYS AS (public.decode_name(name)) STORED,
    checksum integer
)
WITH (fillfactor='40');
CREATE TABLE public.unverified_rows (
    site_id bigint NOT NULL,
    major_key bigint NOT NULL,
    minor_key bigint NOT NULL,
    view_name text NOT NULL
);
CREATE VIEW public.records AS
 SELECT sites.label AS site,
    record_rows.epoch,
    record_rows.sequence,
    record_rows.time_ms,
    kinds.name AS kind,
        CASE
            WHEN ((kinds.name = ANY (ARRAY['overflow'::text, 'meter'::text])) OR (details.name = 'meter_fault'::text)) THEN totalisers.label
            WHEN ((kinds.name = ANY (ARRAY['command'::text, 'outcome'::text, 'order'::text, 'author'::text, 'shadow'::text, 'latch'::text, 'order_state'::text])) OR (details.name = ANY (ARRAY['stuck_actuator'::text, 'hardware_trip'::text]))) THEN actuators.label
            ELSE NULL::text
        END AS asset,
        CASE
            WHEN (kinds.name = ANY (ARRAY['command'::text, 'outcome'::text, 'order'::text, 'shadow'::text, 'alarm'::text, 'meter'::text])) THEN NULLIF(record_rows.value, 'NaN'::real)
            ELSE NULL::real
        END AS value,
        CASE
            WHEN ((kinds.name = 'overflow'::text) AND (record_rows.volume_ml >= 0)) THEN record_rows.volume_ml
            WHEN ((kinds.name = 'overflow'::text) AND (record_rows.volume_ml < '-1'::integer) AND (record_rows.volume_ml > '-4000000000000000000'::bigint)) THEN ('-1'::integer - record_rows.volume_ml)
            ELSE NULL::bigint
        END AS volume_ml,
    details.name AS reason,
        CASE
            WHEN (kinds.name = 'overflow'::text) THEN record_rows.amount
            ELSE NULL::bigint
        END AS total_ml,
        CASE
            WHEN (kinds.name = 'outcome'::text) THEN record_rows.amount
            ELSE NULL::bigint
        END AS command_sequence,
        CASE
            WHEN (kinds.name = 'alarm'::text) THEN record_rows.amount
            ELSE NULL::bigint
        END AS is_raised,
        CASE
            WHEN (kinds.name = ANY (ARRAY['order'::text, 'latch'::text])) THEN ( SELECT public.decode_name(orders.author) AS decode_name
               FROM public.orders
              WHERE ((orders.order_id = (record_rows.amount & '4294967295'::bigint)) AND (orders.site_id = sites.site_id)))
            ELSE NULL::text
        END AS author,
        CASE
            WHEN ((kinds.name = 'gap'::text) AND (record_rows.amount > 0)) THEN ((record_rows.sequence + record_rows.amount) - 1)
            ELSE NULL::bigint
        END AS gap_last_sequence,
        CASE
            WHEN (kinds.name = 'overflow'::text) THEN ((record_rows.volume_ml < 0))::integer
            ELSE NULL::integer
        END AS is_lower_bound,
        CASE
            WHEN ((kinds.name = 'overflow'::text) AND (record_rows.volume_ml <= '-4000000000000000000'::bigint)) THEN ('-4000000000000000000'::bigint - record_rows.volume_ml)
            ELSE NULL::bigint
        END AS suspect_volume_ml,
        CASE
            WHEN ((kinds.name = 'meter'::text) AND (details.name <> 'fault'::text)) THEN record_rows.amount
            ELSE NULL::bigint
        END AS raw_count_ml,
    (((record_rows.checksum IS NOT NULL) AND (NOT (EXISTS ( SELECT marks.site_id,
            marks.major_key,
            marks.minor_key,
            marks.view_name
           FROM public.unverified_rows marks
          WHERE ((marks.site_id = record_rows.site_id) AND (marks.major_key = record_rows.epoch) AND (marks.minor_key = record_rows.sequence) AND (marks.view_name = 'records'::text)))))))::integer AS is_verified,
    (((kinds.name IS DISTINCT FROM 'gap'::text) AND (NOT (EXISTS ( SELECT replicated.site_id,
            replicated.last_epoch,
            replicated.last_sequence
           FROM public.replicated_keys replicated
          WHERE ((replicated.site_id = sites.site_id) AND (ROW(replicated.last_epoch, replicated.last_sequence) >= ROW(record_rows.epoch, record_rows.sequence))))))))::integer AS is_provisional
   FROM (((((public.record_rows
     JOIN public.sites USING (site_id))
     LEFT JOIN public.kinds USING (kind_id))
     LEFT JOIN public.details USING (kind_id, detail))
     LEFT JOIN public.actuators USING (site_id, asset_id))
     LEFT JOIN public.totalisers USING (site_id, asset_id));
CREATE VIEW public.epoch_ends AS
 SELECT ordered.site,
    ordered.epoch,
    ordered.sequence,
    ordered.time_ms,
        CASE
            WHEN (ordered.kind = ANY (ARRAY['shutdown'::text, 'final'::text])) THEN 'clean'::text
            WHEN ((ordered.kind = 'gap'::text) AND (ordered.reason = 'lost'::text)) THEN 'lost'::text
            WHEN (ordered.next_epoch IS NULL) THEN 'open'::text
            ELSE 'unverified'::text
        END AS state
   FROM ( SELECT records.site,
            records.epoch,
            records.sequence,
            records.time_ms,
            records.kind,
            records.reason,
            lead(records.epoch) OVER (PARTITION BY records.site ORDER BY records.epoch, records.sequence) AS next_epoch
           FROM public.records) ordered
  WHERE ((ordered.next_epoch IS NULL) OR (ordered.next_epoch <> ordered.epoch));
CREATE TABLE public.heartbeat (
    time_ms bigint NOT NULL,
    is_catching_up integer NOT NULL,
    clock_digest bigint DEFAULT 0 NOT NULL,
    clock_offset_ms bigint DEFAULT 0 NOT NULL,
    peer_levels_ms bigint DEFAULT 0 NOT NULL
);
CREATE TABLE public.held_records (
    site_id integer NOT NULL,
    epoch bigint NOT NULL,
    sequence bigint NOT NULL,
    slot bytea NOT NULL
);
CREATE TABLE public.lacking_sites (
    site_id integer NOT NULL
);
CREATE TABLE public.level_rows (
    site_id integer NOT NULL,
    time_ms bigint NOT NULL,
    asset_id smallint NOT NULL,
    depth_mm integer,
    position_percent smallint,
    checksum integer DEFAULT 0
);
CREATE VIEW public.levels AS
 SELECT sites.label AS site,
    level_rows.time_ms,
    ((level_rows.depth_mm)::double precision / (1000)::double precision) AS depth_m,
    actuators.label AS asset,
    ((level_rows.position_percent)::double precision / (100)::double precision) AS "position",
    (((level_rows.checksum <> 0) AND (NOT (EXISTS ( SELECT marks.site_id,
            marks.major_key,
            marks.minor_key,
            marks.view_name
           FROM public.unverified_rows marks
          WHERE ((marks.site_id = level_rows.site_id) AND (marks.major_key = level_rows.time_ms) AND (marks.minor_key = level_rows.asset_id) AND (marks.view_name = 'levels'::text)))))))::integer AS is_verified
   FROM ((public.sites
     JOIN public.level_rows USING (site_id))
     LEFT JOIN public.actuators USING (site_id, asset_id));
CREATE TABLE public.meter_checkpoints (
    site_id bigint NOT NULL,
    asset_id bigint NOT NULL,
    start_epoch bigint NOT NULL,
    start_sequence bigint NOT NULL,
    start_ms bigint,
    total_ml bigint,
    reading_ml bigint,
    time_ms bigint,
    epoch bigint,
    min_rise_ml bigint,
    has_risen bigint,
    fault_time_ms bigint,
    has_failed bigint,
    is_stalled bigint,
    unread_ms bigint,
    retracted_ml bigint,
    suspect_ml bigint,
    has_unknown_volume bigint,
    meter_id bigint,
    has_log_gap bigint,
    is_level_only bigint,
    max_rise_ml bigint,
    frozen_key bigint,
    frozen_ml bigint,
    level_spill_ms bigint,
    level_spill_count bigint,
    counted_until_ms bigint,
    next_meter_id bigint,
    reset_count bigint,
    device_evidence bigint,
    has_device_fault bigint,
    volume_key bigint,
    first_epoch bigint,
    checksum integer
);
CREATE TABLE public.meter_ledgers (
    site_id integer NOT NULL,
    asset_id integer NOT NULL,
    reading_ml bigint,
    time_ms bigint,
    epoch bigint,
    min_rise_ml bigint,
    has_risen integer,
    fault_time_ms bigint,
    has_failed integer,
    is_stalled integer,
    unread_ms bigint,
    retracted_ml bigint,
    suspect_ml bigint,
    has_unknown_volume bigint,
    meter_id bigint,
    has_log_gap bigint,
    is_level_only bigint,
    max_rise_ml bigint,
    frozen_key bigint,
    frozen_ml bigint,
    level_spill_ms bigint,
    level_spill_count bigint,
    counted_until_ms bigint,
    next_meter_id bigint,
    reset_count bigint,
    device_evidence bigint,
    has_device_fault bigint,
    volume_key bigint,
    first_epoch bigint,
    checksum integer
);
CREATE TABLE public.order_outcomes (
    order_id bigint NOT NULL,
    site_id integer NOT NULL,
    asset_id integer,
    outcome integer NOT NULL,
    cause_id bigint,
    record_key bigint,
    time_ms bigint,
    checksum integer
);
CREATE TABLE public.order_reports (
    site_id integer NOT NULL,
    asset_id integer NOT NULL,
    epoch bigint,
    sequence bigint,
    time_ms bigint,
    version bigint,
    order_id_1 bigint,
    is_locked_out integer,
    order_id_2 bigint DEFAULT 0 NOT NULL,
    order_id_3 bigint DEFAULT 0 NOT NULL,
    order_id_4 bigint DEFAULT 0 NOT NULL,
    checksum integer
);
CREATE VIEW public.rain AS
 SELECT sites.label AS site,
    COALESCE(max(record_rows.time_ms) FILTER (WHERE (details.name <> 'no_reading'::text)) OVER earlier, lag(record_rows.time_ms) OVER boot) AS start_ms,
    record_rows.time_ms,
    (((record_rows.amount - COALESCE(lag(record_rows.amount) OVER boot, (0)::bigint)))::double precision / (1000)::double precision) AS rain_mm,
    details.name AS coverage,
        CASE
            WHEN (details.name <> 'no_reading'::text) THEN (round(((record_rows.value)::double precision * (1000)::double precision)) / (1000)::double precision)
            ELSE NULL::double precision
        END AS counter_mm,
    ((NOT (EXISTS ( SELECT replicated.site_id,
            replicated.last_epoch,
            replicated.last_sequence
           FROM public.replicated_keys replicated
          WHERE ((replicated.site_id = sites.site_id) AND (ROW(replicated.last_epoch, replicated.last_sequence) >= ROW(record_rows.epoch, record_rows.sequence)))))))::integer AS is_provisional
   FROM (((public.record_rows
     JOIN public.sites USING (site_id))
     JOIN public.kinds USING (kind_id))
     LEFT JOIN public.details USING (kind_id, detail))
  WHERE (kinds.name = 'rain'::text)
  WINDOW boot AS (PARTITION BY sites.label, record_rows.site_id, record_rows.epoch ORDER BY record_rows.sequence), earlier AS (boot ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING);
CREATE TABLE public.status_history (
    first_site_id integer,
    end_ms bigint,
    block bytea NOT NULL,
    checksum bigint
);
CREATE TABLE public.statuses (
    first_site_id integer NOT NULL,
    block bytea NOT NULL,
    checksum bigint
);
CREATE TABLE public.store_alarms (
    alarm text NOT NULL,
    site_id integer NOT NULL,
    raised_ms bigint NOT NULL,
    cleared_ms bigint
);
CREATE TABLE public.store_state (
    commit_count bigint NOT NULL,
    backup_path bytea,
    deployment_id bigint,
    deployment_id_checksum integer,
    commit_marker bytea
);
CREATE TABLE public.stormmesh_schema (
    version integer NOT NULL,
    standby_timeline text
);
CREATE TABLE public.thinned_levels (
    window_ms bigint NOT NULL,
    end_ms bigint NOT NULL
);
INSERT INTO public.actuators VALUES
	(2, 0, '\x475f5232', DEFAULT, -538264742),
	(3, 0, '\x475f4e33', DEFAULT, -1584705661),
	(6, 0, '\x475f5236', DEFAULT, -1663514040),
	(7, 0, '\x475f4e37', DEFAULT, -491176303);
INSERT INTO public.announced_epochs VALUES
	(0, 1, 4103476668, 1458082525),
	(1, 1, 3807756538, 1545971793),
	(2, 1, 944076106, 555163375),
	(3, 1, 4062853248, 2061859289),
	(4, 1, 2762929150, -45264963),
	(5, 1, 439086616, 1100575887),
	(6, 1, 1286017235, 1723203658),
	(7, 1, 2391057843, -1386047295),
	(8, 1, 2111951130, 1522367158),
	(9, 1, 2196210815, 440587182);
INSERT INTO public.backup_keys VALUES
	(0, 1, 1, 25, 1287349176),
	(1, 1, 1, 25, -755909056),
	(2, 1, 1, 39, 233487981),
	(3, 1, 1, 8, 650250194),
	(4, 1, 1, 1, -133827372),
	(5, 1, 1, 1, 1716463916),
	(6, 1, 1, 41, -1907926890),
	(7, 1, 1, 8, 1412537808),
	(8, 1, 1, 1, 1863408338),
	(9, 1, 1, 1, -245659862);
INSERT INTO public.details VALUES
	(0, 0, 'start'),
	(0, 1, 'records_lost'),
	(1, 0, 'mesh'),
	(1, 1, 'local'),
	(1, 2, 'safety'),
	(1, 3, 'override'),
	(1, 4, 'hardware'),
	(2, 0, 'applied'),
	(2, 1, 'not_applied'),
	(3, 0, 'start'),
	(3, 1, 'continue'),
	(3, 2, 'stop'),
	(3, 3, 'idle'),
	(3, 4, 'final'),
	(3, 5, 'wrap'),
	(3, 6, 'jump'),
	(3, 7, 'at_crest'),
	(3, 8, 'below_crest'),
	(3, 9, 'over_crest'),
	(3, 10, 'no_level'),
	(4, 0, 'mesh'),
	(4, 1, 'local'),
	(4, 2, 'fallback'),
	(4, 3, 'safety'),
	(4, 4, 'override'),
	(4, 5, 'lockout'),
	(4, 6, 'shadow'),
	(5, 0, 'suspect_sensor'),
	(5, 1, 'stuck_actuator'),
	(5, 2, 'high_level'),
	(5, 3, 'clock_jump'),
	(5, 4, 'log_failure'),
	(5, 5, 'hardware_trip'),
	(5, 6, 'spill'),
	(5, 7, 'internal_error'),
	(5, 8, 'flood'),
	(5, 9, 'plc_failure'),
	(5, 10, 'meter_fault'),
	(5, 11, 'rain_gauge_fault'),
	(5, 12, 'plc_defect'),
	(6, 0, 'override'),
	(6, 1, 'lockout'),
	(6, 2, 'release'),
	(6, 3, 'remove'),
	(8, 0, 'mesh'),
	(8, 1, 'local'),
	(8, 2, 'safety'),
	(8, 3, 'override'),
	(8, 4, 'hardware'),
	(9, 0, 'set'),
	(9, 1, 'lockout'),
	(9, 2, 'release'),
	(9, 3, 'override'),
	(11, 0, 'lost'),
	(11, 1, 'empty_epoch'),
	(13, 0, 'unlocked'),
	(13, 1, 'locked_out'),
	(13, 2, 'unlocked'),
	(13, 3, 'locked_out'),
	(13, 4, 'locked_out'),
	(13, 5, 'locked_out'),
	(13, 6, 'locked_out'),
	(13, 7, 'locked_out'),
	(13, 8, 'locked_out'),
	(13, 9, 'locked_out'),
	(13, 10, 'locked_out'),
	(13, 11, 'locked_out'),
	(13, 12, 'locked_out'),
	(13, 13, 'locked_out'),
	(13, 14, 'locked_out'),
	(13, 15, 'locked_out'),
	(13, 16, 'locked_out'),
	(13, 17, 'locked_out'),
	(13, 18, 'locked_out'),
	(14, 0, 'applied'),
	(14, 1, 'refused_locked'),
	(14, 2, 'refused_outdated'),
	(14, 3, 'refused_expired'),
	(14, 4, 'refused_untested'),
	(14, 5, 'refused_local_latch'),
	(14, 6, 'released'),
	(14, 7, 'replaced'),
	(14, 8, 'expired'),
	(14, 9, 'ended_by_local_latch'),
	(14, 10, 'ended_by_plc_restart'),
	(14, 11, 'ended_unknown'),
	(14, 12, 'restored'),
	(14, 13, 'refused_withdrawn'),
	(15, 0, 'identity'),
	(15, 1, 'good'),
	(15, 2, 'fault'),
	(16, 0, 'complete'),
	(16, 1, 'partial'),
	(16, 2, 'no_reading'),
	(17, 0, 'not_needed'),
	(17, 1, 'held'),
	(17, 2, 'pending'),
	(17, 3, 'dry'),
	(17, 4, 'expired'),
	(17, 5, 'revoked_by_rain'),
	(17, 6, 'revoked_by_runoff'),
	(17, 7, 'resting');
INSERT INTO public.heartbeat VALUES
	(34413001, 1, 2598789274482403935, 0, 0);
INSERT INTO public.kinds VALUES
	(0, 'boot'),
	(1, 'command'),
	(2, 'outcome'),
	(3, 'overflow'),
	(4, 'mode'),
	(5, 'alarm'),
	(6, 'order'),
	(7, 'author'),
	(8, 'shadow'),
	(9, 'latch'),
	(10, 'final'),
	(11, 'gap'),
	(12, 'order_copy'),
	(13, 'order_state'),
	(14, 'order_outcome'),
	(15, 'meter'),
	(16, 'rain'),
	(17, 'permit'),
	(18, 'shutdown');
INSERT INTO public.lacking_sites VALUES
	(0),
	(1),
	(2),
	(3),
	(4),
	(5),
	(6),
	(7),
	(8),
	(9);
INSERT INTO public.level_rows VALUES
	(0, 34165000, -1, 293, NULL, -644618450),
	(1, 34165000, -1, 297, NULL, -1031533785),
	(2, 34165000, 0, 295, 100, -1137720872),
	(6, 34165000, 0, 309, 100, -1346765802),
	(0, 34175000, -1, 301, NULL, -411774077),
	(1, 34175000, -1, 299, NULL, 1295217954),
	(2, 34175000, 0, 327, 100, 1361432121),
	(3, 34175000, 0, 306, 100, -1506025591),
	(4, 34175000, -1, 301, NULL, 3807707),
	(5, 34175000, -1, 298, NULL, 271744500),
	(6, 34175000, 0, 303, 100, 1703296813),
	(7, 34175000, 0, 287, 100, -683345977),
	(8, 34175000, -1, 304, NULL, 824551848),
	(9, 34175000, -1, 303, NULL, 1688563897),
	(3, 34185000, 0, 310, 100, -101407890),
	(4, 34185000, -1, 320, NULL, 911711486),
	(5, 34185000, -1, 316, NULL, -1155139963),
	(7, 34185000, 0, 308, 100, 1875483355),
	(8, 34185000, -1, 304, NULL, -1945292139),
	(9, 34185000, -1, 303, NULL, -645010556),
	(4, 34225000, -1, 284, NULL, 1717325148),
	(5, 34225000, -1, 311, NULL, 1512704491),
	(8, 34225000, -1, 309, NULL, 1052074121),
	(9, 34225000, -1, 300, NULL, -123621969),
	(3, 34230000, 0, 307, 100, 1121936062),
	(7, 34230000, 0, 312, 100, -1366417216),
	(0, 34240000, -1, 307, NULL, 463423072),
	(1, 34240000, -1, 301, NULL, -196059649),
	(2, 34240000, 0, 308, 100, 646661570),
	(6, 34240000, 0, 300, 100, -2075315548),
	(2, 34285000, 0, 289, 100, -193371481),
	(6, 34295000, 0, 315, 100, -1698161710),
	(4, 34305000, -1, 305, NULL, 533496029),
	(5, 34305000, -1, 287, NULL, 2064834878),
	(8, 34305000, -1, 301, NULL, -1801653728),
	(9, 34305000, -1, 308, NULL, 1384660742),
	(3, 34310000, 0, 303, 100, 1466070077),
	(7, 34310000, 0, 291, 100, -1830231814),
	(0, 34320000, -1, 311, NULL, 56576380),
	(1, 34320000, -1, 308, NULL, -240072055),
	(2, 34320000, 0, 300, 100, -1725689798),
	(6, 34320000, 0, 275, 79, -1996740152),
	(4, 34385000, -1, 298, NULL, 1513108806),
	(5, 34385000, -1, 311, NULL, 2126716858),
	(8, 34385000, -1, 289, NULL, 2098238841),
	(9, 34385000, -1, 309, NULL, 596624462),
	(3, 34390000, 0, 313, 100, 1622643568),
	(7, 34390000, 0, 310, 100, 1845573332),
	(0, 34400000, -1, 301, NULL, 1016798226),
	(1, 34400000, -1, 286, NULL, 1164305819),
	(2, 34400000, 0, 316, 100, 397414396),
	(6, 34400000, 0, 294, 50, -384421422);
INSERT INTO public.meter_ledgers VALUES
	(0, 0, 0, 34200000, 1, 0, 1, -1, 0, 0, -1, 0, 0, 0, 10263528, 0, 0, 0, 0, 0, 0, 0, -4611686018427387904, 0, -1, 1, 0, 0, 1, -1358122784),
	(1, 0, 0, 34200000, 1, 0, 1, -1, 0, 0, -1, 0, 0, 0, 818056, 0, 0, 0, 0, 0, 0, 0, -4611686018427387904, 0, -1, 1, 0, 0, 1, 1848253224),
	(2, 0, 0, 34200000, 1, 0, 1, -1, 0, 0, -1, 0, 0, 0, 8641448, 0, 0, 0, 0, 0, 0, 0, -4611686018427387904, 0, -1, 1, 0, 0, 1, 562565810),
	(6, 0, 0, 34200000, 1, 0, 1, -1, 0, 0, -1, 0, 0, 0, 5320151, 0, 0, 0, 0, 0, 0, 0, -4611686018427387904, 0, -1, 1, 0, 0, 1, -152670076);
INSERT INTO public.order_outcomes VALUES
	(555003798, 2, 0, 0, 0, 4294967323, 34280000, -575466857),
	(1672612958, 6, 0, 0, 0, 4294967336, 34310000, -1516229753);
INSERT INTO public.order_reports VALUES
	(2, 0, 1, 28, 34280000, 285323494, 555003798, 1, 0, 0, 0, 250126229),
	(6, 0, 1, 41, 34310000, 1241580988, 1672612958, 0, 0, 0, 0, -815273996);
INSERT INTO public.orders VALUES
	(555003798, 2, 0, 1, 0, 0, '\x63726577', 34265362, 1, 34280000, 1, 0, 1, '\x', 1, 4294967307, 0, 1, -1328542493),
	(1672612958, 6, 0, 0, 0.5, 41481148, '\x7368696674', 34281148, 1, 34310000, 1, 0, 1, '\x', 1, 4294967317, 0, 0, -1483085236);
INSERT INTO public.record_rows VALUES
	(1, 1, 34165000, 0, 0, 0, 0, 0, 0, 0, 1229835519),
	(1, 2, 34195000, 0, 0, 0, -1, 15, 1, 0, -1319282911),
	(1, 3, 34195000, 0, 0, 0, 1.0263528e+07, 15, 0, 0, 1513836619),
	(1, 4, 34195000, 0, 0, 0, -3.3200113e+12, 3, 3, 0, 585885775),
	(1, 5, 34200000, 0, 0, 0, 327680, 3, 3, 0, 62880565),
	(1, 6, 34270000, 72057603182866326, 0, 0, 0, 12, 16, 0, 1469015321),
	(1, 7, 34270000, 0, 0, 0, 0, 12, 17, 0, 995558852),
	(1, 8, 34270000, 2003137123, 0, 0, 0, 12, 18, 0, 1585583590),
	(1, 9, 34270000, 0, 0, 0, 0, 12, 19, 0, 380808861),
	(1, 10, 34270000, 0, 0, 0, 0, 12, 20, 0, -1875306072),
	(1, 11, 34270000, 0, 0, 0, 0, 12, 21, 0, 972546945),
	(1, 12, 34270000, 0, 0, 0, 0, 12, 22, 0, 329208306),
	(1, 13, 34270000, 147167054397441, 0, 0, 0, 12, 23, 0, 1706892846),
	(1, 14, 34270000, -1902827742886615500, 0, 0, 0, 12, 24, 0, -604261287),
	(1, 15, 34270000, -74673743265155977, 0, 0, 0, 12, 25, 0, -484795395),
	(1, 16, 34285000, 27442416734, 0, 0, 0, 12, 16, 0, -1093788497),
	(1, 17, 34285000, 30924401243324416, 0, 0, 0, 12, 17, 0, 1316449072),
	(1, 18, 34285000, 499934390387, 0, 0, 0, 12, 18, 0, -1333498438),
	(1, 19, 34285000, 0, 0, 0, 0, 12, 19, 0, 814123253),
	(1, 20, 34285000, 0, 0, 0, 0, 12, 20, 0, 1675294009),
	(1, 21, 34285000, 0, 0, 0, 0, 12, 21, 0, -904655088),
	(1, 22, 34285000, 0, 0, 0, 0, 12, 22, 0, 900429722),
	(1, 23, 34285000, 147235773874177, 0, 0, 0, 12, 23, 0, 1760776307),
	(1, 24, 34285000, -3901067016913064106, 0, 0, 0, 12, 24, 0, 1135713689),
	(1, 25, 34285000, 4377516951206854615, 0, 0, 0, 12, 25, 0, -1540170788),
	(1, 1, 34165000, 0, 0, 1, 0, 0, 0, 0, 1098359315),
	(1, 2, 34195000, 0, 0, 1, -1, 15, 1, 0, -1184417331),
	(1, 3, 34195000, 0, 0, 1, 818056, 15, 0, 0, -274406035),
	(1, 4, 34195000, 0, 0, 1, -3.3200113e+12, 3, 3, 0, 718374563),
	(1, 5, 34200000, 0, 0, 1, 327680, 3, 3, 0, 193271257),
	(1, 6, 34270000, 72057603182866326, 0, 1, 0, 12, 16, 0, 1605700597),
	(1, 7, 34270000, 0, 0, 1, 0, 12, 17, 0, 862808872),
	(1, 8, 34270000, 2003137123, 0, 1, 0, 12, 18, 0, 1454930698),
	(1, 9, 34270000, 0, 0, 1, 0, 12, 19, 0, 512278641),
	(1, 10, 34270000, 0, 0, 1, 0, 12, 20, 0, -1744603324),
	(1, 11, 34270000, 0, 0, 1, 0, 12, 21, 0, 835554669),
	(1, 12, 34270000, 0, 0, 1, 0, 12, 22, 0, 463814430),
	(1, 13, 34270000, 147167054397441, 0, 1, 0, 12, 23, 0, 1837592770),
	(1, 14, 34270000, -1902827742886615500, 0, 1, 0, 12, 24, 0, -742270283),
	(1, 15, 34270000, -74673743265155977, 0, 1, 0, 12, 25, 0, -350161647),
	(1, 16, 34285000, 27442416734, 0, 1, 0, 12, 16, 0, -1225493949),
	(1, 17, 34285000, 30924401243324416, 0, 1, 0, 12, 17, 0, 1179452892),
	(1, 18, 34285000, 499934390387, 0, 1, 0, 12, 18, 0, -1195506858),
	(1, 19, 34285000, 0, 0, 1, 0, 12, 19, 0, 951903769),
	(1, 20, 34285000, 0, 0, 1, 0, 12, 20, 0, 1809882069),
	(1, 21, 34285000, 0, 0, 1, 0, 12, 21, 0, -1037147652),
	(1, 22, 34285000, 0, 0, 1, 0, 12, 22, 0, 1032919414),
	(1, 23, 34285000, 147235773874177, 0, 1, 0, 12, 23, 0, 1623801503),
	(1, 24, 34285000, -3901067016913064106, 0, 1, 0, 12, 24, 0, 1267463029),
	(1, 25, 34285000, 4377516951206854615, 0, 1, 0, 12, 25, 0, -1408715472),
	(1, 1, 34165000, 0, 0, 2, 0, 0, 0, 0, 1496912167),
	(1, 2, 34165000, 4406442393600, 0, 2, 1, 1, 1, 0, 1650498318),
	(1, 3, 34165000, 0, 0, 2, 0, 4, 2, 0, 2146232212),
	(1, 4, 34170000, 2, 0, 2, 1, 2, 0, 0, 1397323374),
	(1, 5, 34175000, 4407247700069, 0, 2, 1, 1, 0, 0, 203248802),
	(1, 6, 34175000, 0, 0, 2, 0, 4, 0, 0, -1633873120),
	(1, 7, 34180000, 5, 0, 2, 1, 2, 0, 0, 1820014731),
	(1, 8, 34195000, 0, 0, 2, -1, 15, 1, 0, -411584514),
	(1, 9, 34195000, 0, 0, 2, 8.641448e+06, 15, 0, 0, 1558239481),
	(1, 10, 34195000, 0, 0, 2, -3.3436336e+12, 3, 3, 0, -2026118760),
	(1, 11, 34200000, 0, 0, 2, 688128, 3, 3, 0, -1854455271),
	(1, 12, 34270000, 72057603182866326, 0, 2, 0, 12, 16, 0, 27624902),
	(1, 13, 34270000, 0, 0, 2, 0, 12, 17, 0, 1836967195),
	(1, 14, 34270000, 2003137123, 0, 2, 0, 12, 18, 0, 1933368515),
	(1, 15, 34270000, 0, 0, 2, 0, 12, 19, 0, 990668728),
	(1, 16, 34270000, 0, 0, 2, 0, 12, 20, 0, -1619506816),
	(1, 17, 34270000, 0, 0, 2, 0, 12, 21, 0, 917943209),
	(1, 18, 34270000, 0, 0, 2, 0, 12, 22, 0, -922105053),
	(1, 19, 34270000, 147167054397441, 0, 2, 0, 12, 23, 0, -1087666945),
	(1, 20, 34270000, -1902827742886615500, 0, 2, 0, 12, 24, 0, -725949327),
	(1, 21, 34270000, -74673743265155977, 0, 2, 0, 12, 25, 0, -329528363),
	(1, 22, 34270000, 4294967296, 0, 2, 0, 7, 5, 0, 1779374919),
	(1, 23, 34270000, 2003137123, 0, 2, 0, 7, 0, 0, 1786428339),
	(1, 24, 34270000, 555003798, 0, 2, 0, 6, 1, 0, -31387922),
	(1, 25, 34275000, 555003798, 0, 2, 0, 9, 1, 0, -1708548104),
	(1, 26, 34280000, 25, 0, 2, 1, 2, 0, 0, -1334079756),
	(1, 27, 34280000, 555003798, 0, 2, 0, 14, 0, 0, 1405216017),
	(1, 28, 34280000, 1225455076065456022, 0, 2, 0, 13, 3, 0, 784557855),
	(1, 29, 34285000, 0, 0, 2, 0, 4, 5, 0, 1951699430),
	(1, 30, 34285000, 27442416734, 0, 2, 0, 12, 16, 0, 1026766473),
	(1, 31, 34285000, 30924401243324416, 0, 2, 0, 12, 17, 0, -846577386),
	(1, 32, 34285000, 499934390387, 0, 2, 0, 12, 18, 0, -1554923649),
	(1, 33, 34285000, 0, 0, 2, 0, 12, 19, 0, 592665136),
	(1, 34, 34285000, 0, 0, 2, 0, 12, 20, 0, -1512510203),
	(1, 35, 34285000, 0, 0, 2, 0, 12, 21, 0, 202774316),
	(1, 36, 34285000, 0, 0, 2, 0, 12, 22, 0, 645834079),
	(1, 37, 34285000, 147235773874177, 0, 2, 0, 12, 23, 0, 2066121398),
	(1, 38, 34285000, -3901067016913064106, 0, 2, 0, 12, 24, 0, 737175206),
	(1, 39, 34285000, 4377516951206854615, 0, 2, 0, 12, 25, 0, -864870173),
	(1, 1, 34175000, 0, 0, 3, 0, 0, 0, 0, -1345850845),
	(1, 2, 34175000, 0, 0, 3, 0, 16, 1, 0, 694775999),
	(1, 3, 34175000, 4406716858368, 0, 3, 1, 1, 1, 0, -908024448),
	(1, 4, 34175000, 0, 0, 3, 0, 4, 2, 0, -1059651729),
	(1, 5, 34180000, 3, 0, 3, 1, 2, 0, 0, -1414772347),
	(1, 6, 34185000, 4406716858409, 0, 3, 1, 1, 0, 0, 1601469898),
	(1, 7, 34185000, 0, 0, 3, 0, 4, 0, 0, 1602292211),
	(1, 8, 34190000, 6, 0, 3, 1, 2, 0, 0, -50559747),
	(1, 1, 34175000, 0, 0, 4, 0, 0, 0, 0, -1755252057),
	(1, 1, 34175000, 0, 0, 5, 0, 0, 0, 0, -1621453749),
	(1, 1, 34165000, 0, 0, 6, 0, 0, 0, 0, 2043718295),
	(1, 2, 34165000, 4406712008704, 0, 6, 1, 1, 1, 0, 626683085),
	(1, 3, 34165000, 0, 0, 6, 0, 4, 2, 0, 1594186788),
	(1, 4, 34170000, 2, 0, 6, 1, 2, 0, 0, 1939918302),
	(1, 5, 34175000, 4406443573278, 0, 6, 1, 1, 0, 0, -1243214578),
	(1, 6, 34175000, 0, 0, 6, 0, 4, 0, 0, -1099650928),
	(1, 7, 34180000, 5, 0, 6, 1, 2, 0, 0, 1284670267),
	(1, 8, 34195000, 0, 0, 6, -1, 15, 1, 0, -945943474),
	(1, 9, 34195000, 0, 0, 6, 5.320151e+06, 15, 0, 0, 1489308669),
	(1, 10, 34195000, 0, 0, 6, -3.3522235e+12, 3, 3, 0, 1964641252),
	(1, 11, 34200000, 0, 0, 6, 819200, 3, 3, 0, -143466403),
	(1, 12, 34270000, 72057603182866326, 0, 6, 0, 12, 16, 0, 558644854),
	(1, 13, 34270000, 0, 0, 6, 0, 12, 17, 0, 1301569195),
	(1, 14, 34270000, 2003137123, 0, 6, 0, 12, 18, 0, 1406494579),
	(1, 15, 34270000, 0, 0, 6, 0, 12, 19, 0, 468048904),
	(1, 16, 34270000, 0, 0, 6, 0, 12, 20, 0, -1080954320),
	(1, 17, 34270000, 0, 0, 6, 0, 12, 21, 0, 375326745),
	(1, 18, 34270000, 0, 0, 6, 0, 12, 22, 0, -371167085),
	(1, 19, 34270000, 147167054397441, 0, 6, 0, 12, 23, 0, -1614659761),
	(1, 20, 34270000, -1902827742886615500, 0, 6, 0, 12, 24, 0, -195862591),
	(1, 21, 34270000, -74673743265155977, 0, 6, 0, 12, 25, 0, -860721051),
	(1, 22, 34285000, 27442416734, 0, 6, 0, 12, 16, 0, -1281790406),
	(1, 23, 34285000, 30924401243324416, 0, 6, 0, 12, 17, 0, 1126177189),
	(1, 24, 34285000, 499934390387, 0, 6, 0, 12, 18, 0, -968411435),
	(1, 25, 34285000, 0, 0, 6, 0, 12, 19, 0, 1178981274),
	(1, 26, 34285000, 0, 0, 6, 0, 12, 20, 0, -1060215633),
	(1, 27, 34285000, 0, 0, 6, 0, 12, 21, 0, 1761648262),
	(1, 28, 34285000, 0, 0, 6, 0, 12, 22, 0, 1130900725),
	(1, 29, 34285000, 147235773874177, 0, 6, 0, 12, 23, 0, 506465052),
	(1, 30, 34285000, -3901067016913064106, 0, 6, 0, 12, 24, 0, 1323757324),
	(1, 31, 34285000, 4377516951206854615, 0, 6, 0, 12, 25, 0, -1452955319),
	(1, 32, 34285000, 4294967296, 0, 6, 0, 7, 5, 0, -1517171061),
	(1, 33, 34285000, 499934390387, 0, 6, 0, 7, 0, 0, 1842753611),
	(1, 34, 34285000, 178165505985630, 0, 6, 0.5, 6, 0, 0, 1204640152),
	(1, 35, 34295000, 17601119977504, 0, 6, 0.5, 1, 3, 0, -378727118),
	(1, 36, 34295000, 0, 0, 6, 0, 4, 4, 0, 92807067),
	(1, 37, 34300000, 35, 0, 6, 0.958, 2, 0, 0, -1133021645),
	(1, 38, 34305000, 1672612958, 0, 6, 0, 9, 3, 0, -1937713580),
	(1, 39, 34310000, 38, 0, 6, 0.875, 2, 0, 0, 1606288907),
	(1, 40, 34310000, 1672612958, 0, 6, 0, 14, 0, 0, 2090519302),
	(1, 41, 34310000, 5332549740467981406, 0, 6, 7171.139, 13, 2, 0, -1605514335),
	(1, 1, 34175000, 0, 0, 7, 0, 0, 0, 0, -1892791917),
	(1, 2, 34175000, 0, 0, 7, 0, 16, 1, 0, 159435535),
	(1, 3, 34175000, 4406188703744, 0, 7, 1, 1, 1, 0, 132094352),
	(1, 4, 34175000, 0, 0, 7, 0, 4, 2, 0, -532724513),
	(1, 5, 34180000, 3, 0, 7, 1, 2, 0, 0, -1958350283),
	(1, 6, 34185000, 4406725574707, 0, 7, 1, 1, 0, 0, -1373310323),
	(1, 7, 34185000, 0, 0, 7, 0, 4, 0, 0, 2137567811),
	(1, 8, 34190000, 6, 0, 7, 1, 2, 0, 0, -602587315),
	(1, 1, 34175000, 0, 0, 8, 0, 0, 0, 0, -161859977),
	(1, 1, 34175000, 0, 0, 9, 0, 0, 0, 0, -27240293);
INSERT INTO public.replicated_keys VALUES
	(0, 1, 25),
	(1, 1, 25),
	(2, 1, 39),
	(3, 1, 8),
	(4, 1, 1),
	(5, 1, 1),
	(6, 1, 41),
	(7, 1, 8),
	(8, 1, 1),
	(9, 1, 1);
INSERT INTO public.sites VALUES
	(0, '\x494e4c4554', 1, 0, DEFAULT, 370246523),
	(1, '\x4931', 1, 0, DEFAULT, 831963846),
	(2, '\x5232', 1, 0, DEFAULT, -1980821899),
	(3, '\x4e33', 0, 0, DEFAULT, 764369097),
	(4, '\x4e34', 0, 0, DEFAULT, -1431208918),
	(5, '\x4e35', 0, 0, DEFAULT, 1174243825),
	(6, '\x5236', 1, 0, DEFAULT, 988299786),
	(7, '\x4e37', 0, 0, DEFAULT, -1635248970),
	(8, '\x4e38', 0, 0, DEFAULT, 2052382298),
	(9, '\x4e39', 0, 0, DEFAULT, -1793578111);
INSERT INTO public.status_history VALUES
	(0, 34171003, '\x080100b13508a902080000b13508a502090200b13508a70264090600b13508b50264', 939047053),
	(0, 34176001, '\x080000b33508ad02080100b33508ab02', 665627709),
	(0, 34177000, '\x090600b33508af0264', 885058294),
	(0, 34178005, '\x090200b33508c70264', 195898771),
	(0, 34181004, '\x090300b33508b20264080500b33508aa02080400b33508ad02', 257251122),
	(0, 34182003, '\x090700b335089f0264080900b33508af02080800b33508b002', 1435195271),
	(0, 34187004, '\x080800b53508b002080900b53508af02', 77037615),
	(0, 34188002, '\x080500b53508bc02080400b53508c002', 1259416056),
	(0, 34191002, '\x090300b53508b60264', 3626652473),
	(0, 34192005, '\x090700b53508b40264', 3059254105),
	(0, 34240001, '\x080500bd3508b702080400bd35089c02090300be3508b30264080800bd3508b502080900bd3508ac02090700be3508b80264', 129592079),
	(0, 34241000, '\x080000c03508b302080100c03508ad02090600c03508ac0264090200c03508b40264', 1114452075),
	(0, 34291001, '\x090200c93508a10264', 206267853),
	(0, 34301000, '\x090600cb3508bb0264', 4047918625),
	(0, 34320005, '\x080500cd35089f02080400cd3508b102090300ce3508af0264080800cd3508ad02080900cd3508b402090700ce3508a30264', 283169564),
	(0, 34321000, '\x080000d03508b702080100d03508b402090600d0350893024f090200d03508ac0264', 997124900),
	(0, 34400011, '\x080500dd3508b702080400dd3508aa02090300de3508b90264080800dd3508a102080900dd3508b502090700de3508b60264', 3439441567),
	(0, 34401002, '\x090600e03508a60232080000e03508ad02080100e035089e02090200e03508bc0264', 3068426589);
INSERT INTO public.statuses VALUES
	(0, '\x800002a0d0b3100006110000e03510ad020119011900ffff1468000000d0d2b3100006110000e035109e020119011900ffff1468000000ebd5b3100006190000e03595808004bc020127012700ffff1468dfe743a964000000efc9b3100006120000de3510b90201080108000200146864000000efc9b3100006110000dd3510aa02010100000103001468000000efc9b3100006110000dd3510b702010100000103001468000000ebd5b3100006190000e03594808004a6020129012900ffff1468851ddcaf32000000c3cdb3100006120000de3510b60201080108000600146864000000c3cdb3100006110000dd3510a102010100000107001468000000c3cdb3100006110000dd3510b502010100000107001468000000', 3431949770);
INSERT INTO public.store_state VALUES
	(217, '\x70696c6f742f6261636b75702e73716c697465', 3383683295, 1790984311, '\xff53544d48ff53ff8dcaa5c201a7cf7125452380942e1ce8');
INSERT INTO public.stormmesh_schema VALUES
	(7, NULL);
INSERT INTO public.totalisers VALUES
	(0, 0, '\x43534f5f494e4c4554', 1, 0, DEFAULT, -389683282),
	(0, 1, '\x494e4c4554', 0, 0, DEFAULT, -1506223868),
	(1, 0, '\x43534f5f4931', 1, 0, DEFAULT, -541366050),
	(1, 1, '\x4931', 0, 0, DEFAULT, 2119794588),
	(2, 0, '\x43534f5f5232', 1, 0, DEFAULT, 2146660335),
	(2, 1, '\x523244', 0, 0, DEFAULT, 328615135),
	(2, 2, '\x5232', 0, 0, DEFAULT, -1058707657),
	(3, 0, '\x4e3344', 0, 0, DEFAULT, -1271962591),
	(3, 1, '\x4e33', 0, 0, DEFAULT, 1328175547),
	(4, 0, '\x4e34', 0, 0, DEFAULT, -1972311580),
	(5, 0, '\x4e35', 0, 0, DEFAULT, 783197036),
	(6, 0, '\x43534f5f5236', 1, 0, DEFAULT, 269675463),
	(6, 1, '\x523644', 0, 0, DEFAULT, 834188075),
	(6, 2, '\x5236', 0, 0, DEFAULT, 1480892661),
	(7, 0, '\x4e3744', 0, 0, DEFAULT, -1778281515),
	(7, 1, '\x4e37', 0, 0, DEFAULT, -678715783),
	(8, 0, '\x4e38', 0, 0, DEFAULT, 645846867),
	(9, 0, '\x4e39', 0, 0, DEFAULT, -2103403045);
ALTER TABLE ONLY public.actuators
    ADD CONSTRAINT actuators_pkey PRIMARY KEY (site_id, asset_id);
ALTER TABLE ONLY public.alarm_actions
    ADD CONSTRAINT alarm_actions_pkey PRIMARY KEY (action_id);
ALTER TABLE ONLY public.announced_epochs
    ADD CONSTRAINT announced_epochs_pkey PRIMARY KEY (site_id);
ALTER TABLE ONLY public.clock_steps
    ADD CONSTRAINT clock_steps_pkey PRIMARY KEY (site_id, epoch);
ALTER TABLE ONLY public.conflicts
    ADD CONSTRAINT conflicts_pkey PRIMARY KEY (site_id, epoch, sequence, slot);
ALTER TABLE ONLY public.details
    ADD CONSTRAINT details_pkey PRIMARY KEY (kind_id, detail);
ALTER TABLE ONLY public.held_records
    ADD CONSTRAINT held_records_pkey PRIMARY KEY (site_id, epoch, sequence);
ALTER TABLE ONLY public.kinds
    ADD CONSTRAINT kinds_pkey PRIMARY KEY (kind_id);
ALTER TABLE ONLY public.lacking_sites
    ADD CONSTRAINT lacking_sites_pkey PRIMARY KEY (site_id);
ALTER TABLE ONLY public.level_rows
    ADD CONSTRAINT level_rows_pkey PRIMARY KEY (time_ms, site_id, asset_id);
ALTER TABLE ONLY public.meter_checkpoints
    ADD CONSTRAINT meter_checkpoints_pkey PRIMARY KEY (site_id, asset_id, start_epoch, start_sequence);
ALTER TABLE ONLY public.meter_ledgers
    ADD CONSTRAINT meter_ledgers_pkey PRIMARY KEY (site_id, asset_id);
ALTER TABLE ONLY public.order_outcomes
    ADD CONSTRAINT order_outcomes_pkey PRIMARY KEY (order_id, site_id, outcome);
ALTER TABLE ONLY public.order_reports
    ADD CONSTRAINT order_reports_pkey PRIMARY KEY (site_id, asset_id);
ALTER TABLE ONLY public.orders
    ADD CONSTRAINT orders_pkey PRIMARY KEY (order_id, site_id);
ALTER TABLE ONLY public.record_rows
    ADD CONSTRAINT record_rows_pkey PRIMARY KEY (site_id, epoch, sequence);
ALTER TABLE ONLY public.replicated_keys
    ADD CONSTRAINT replicated_keys_pkey PRIMARY KEY (site_id);
ALTER TABLE ONLY public.sites
    ADD CONSTRAINT sites_pkey PRIMARY KEY (site_id);
ALTER TABLE ONLY public.statuses
    ADD CONSTRAINT statuses_pkey PRIMARY KEY (first_site_id);
ALTER TABLE ONLY public.store_alarms
    ADD CONSTRAINT store_alarms_pkey PRIMARY KEY (alarm, site_id);
ALTER TABLE ONLY public.totalisers
    ADD CONSTRAINT totalisers_pkey PRIMARY KEY (site_id, asset_id);
ALTER TABLE ONLY public.unverified_rows
    ADD CONSTRAINT unverified_rows_pkey PRIMARY KEY (site_id, major_key, minor_key, view_name);
CREATE INDEX level_rows_by_site ON public.level_rows USING btree (site_id, time_ms);
CREATE INDEX record_rows_by_kind ON public.record_rows USING btree (kind_id, site_id, epoch, sequence);
CREATE INDEX record_rows_by_time ON public.record_rows USING brin (time_ms) WITH (autosummarize='on');
CREATE INDEX status_history_by_time ON public.status_history USING btree (end_ms);
