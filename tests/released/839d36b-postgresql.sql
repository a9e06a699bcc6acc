-- pg_dump of the store into which commit 839d36b restored the backup of its sample pilot.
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
CREATE TABLE public.conflicts (
    site_id integer NOT NULL,
    epoch bigint NOT NULL,
    sequence bigint NOT NULL,
    slot bytea NOT NULL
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
CREATE TABLE public.heartbeat (
    time_ms bigint NOT NULL,
    is_catching_up integer NOT NULL
);
CREATE TABLE public.held_records (
    site_id integer NOT NULL,
    epoch bigint NOT NULL,
    sequence bigint NOT NULL,
    slot bytea NOT NULL
);
CREATE TABLE public.kinds (
    kind_id integer NOT NULL,
    name text NOT NULL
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
CREATE TABLE public.sites (
    site_id integer NOT NULL,
    name bytea NOT NULL,
    is_gateway integer NOT NULL,
    is_retired integer NOT NULL,
    label text GENERATED ALWAYS AS (public.decode_name(name)) STORED,
    checksum integer
);
CREATE VIEW public.levels AS
 SELECT sites.label AS site,
    level_rows.time_ms,
    ((level_rows.depth_mm)::double precision / (1000)::double precision) AS depth_m,
    actuators.label AS asset,
    ((level_rows.position_percent)::double precision / (100)::double precision) AS "position"
   FROM ((public.sites
     JOIN public.level_rows USING (site_id))
     LEFT JOIN public.actuators USING (site_id, asset_id));
CREATE TABLE public.meter_ledgers (
    site_id integer NOT NULL,
    asset_id integer NOT NULL,
    reading_ml bigint,
    time_ms bigint,
    epoch bigint,
    drop_ml bigint,
    has_risen integer,
    unknown_time_ms bigint,
    lowest_old_reading_ml bigint,
    second_old_reading_ml bigint,
    is_suspect integer,
    is_stalled integer,
    unread_ms bigint,
    retracted_ml bigint,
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
    logged_key bigint DEFAULT 0 NOT NULL,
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
CREATE VIEW public.records AS
 SELECT sites.label AS site,
    record_rows.epoch,
    record_rows.sequence,
    record_rows.time_ms,
    kinds.name AS kind,
        CASE
            WHEN ((kinds.name = 'overflow'::text) OR (details.name = 'meter_fault'::text)) THEN totalisers.label
            WHEN ((kinds.name = ANY (ARRAY['command'::text, 'outcome'::text, 'order'::text, 'author'::text, 'shadow'::text, 'latch'::text, 'order_state'::text])) OR (details.name = ANY (ARRAY['stuck_actuator'::text, 'hardware_trip'::text]))) THEN actuators.label
            ELSE NULL::text
        END AS asset,
        CASE
            WHEN (kinds.name = ANY (ARRAY['command'::text, 'outcome'::text, 'order'::text, 'shadow'::text, 'alarm'::text])) THEN NULLIF(record_rows.value, 'NaN'::real)
            ELSE NULL::real
        END AS value,
        CASE
            WHEN ((kinds.name = 'overflow'::text) AND (record_rows.volume_ml >= 0)) THEN record_rows.volume_ml
            WHEN ((kinds.name = 'overflow'::text) AND (record_rows.volume_ml < '-1'::integer)) THEN ('-1'::integer - record_rows.volume_ml)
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
        END AS is_lower_bound
   FROM (((((public.record_rows
     JOIN public.sites USING (site_id))
     LEFT JOIN public.kinds USING (kind_id))
     LEFT JOIN public.details USING (kind_id, detail))
     LEFT JOIN public.actuators USING (site_id, asset_id))
     LEFT JOIN public.totalisers USING (site_id, asset_id));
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
INSERT INTO public.actuators VALUES
	(2, 0, '\x475f5232', DEFAULT, -538264742),
	(3, 0, '\x475f4e33', DEFAULT, -1584705661),
	(6, 0, '\x475f5236', DEFAULT, -1663514040),
	(7, 0, '\x475f4e37', DEFAULT, -491176303);
INSERT INTO public.announced_epochs VALUES
	(0, 1, 65459439, -621549026),
	(1, 1, 65459438, 1309639186),
	(2, 1, 65459451, -1040958112),
	(3, 1, 65471458, 1913811130),
	(4, 1, 65471451, -352591015),
	(5, 1, 65471451, 926676594),
	(6, 1, 65458452, -297786665),
	(7, 1, 65471463, 1661419599),
	(8, 1, 65471452, -1677740388),
	(9, 1, 65471453, 251911824);
INSERT INTO public.backup_keys VALUES
	(0, 1, 1, 22, -187080090),
	(1, 1, 1, 22, 1788067742),
	(2, 1, 1, 35, 754400256),
	(3, 1, 1, 7, -1633679860),
	(4, 1, 1, 1, -133827372),
	(5, 1, 1, 1, 1716463916),
	(6, 1, 1, 37, -312353247),
	(7, 1, 1, 7, -330064882),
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
	(13, 18, 'locked_out');
INSERT INTO public.heartbeat VALUES
	(65663001, 1);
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
	(13, 'order_state');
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
	(0, 65455000, -1, 319, NULL, -851994039),
	(1, 65455000, -1, 295, NULL, -1318283807),
	(2, 65455000, 0, 300, 100, -1754301878),
	(6, 65455000, 0, 304, 100, -682693898),
	(0, 65465000, -1, 300, NULL, -456365638),
	(1, 65465000, -1, 293, NULL, -1485594393),
	(2, 65465000, 0, 291, 100, 435934045),
	(6, 65465000, 0, 287, 100, 1465925094),
	(3, 65470000, 0, 297, 100, 540570478),
	(4, 65470000, -1, 299, NULL, -1692848810),
	(5, 65470000, -1, 306, NULL, 1561190512),
	(7, 65470000, 0, 309, 100, 1612309458),
	(8, 65470000, -1, 305, NULL, -2082649188),
	(9, 65470000, -1, 308, NULL, -492381090),
	(3, 65475000, 0, 299, 100, -227596863),
	(4, 65475000, -1, 301, NULL, -1414947805),
	(5, 65475000, -1, 309, NULL, -671968373),
	(7, 65475000, 0, 295, 100, 937799942),
	(8, 65475000, -1, 315, NULL, -1851153290),
	(9, 65475000, -1, 301, NULL, -1102772564),
	(4, 65505000, -1, 319, NULL, -1117047780),
	(5, 65505000, -1, 305, NULL, -686871560),
	(8, 65505000, -1, 306, NULL, 165642260),
	(9, 65505000, -1, 297, NULL, -1095188769),
	(3, 65510000, 0, 300, 100, 1125899290),
	(7, 65510000, 0, 305, 100, -1183478232),
	(0, 65520000, -1, 296, NULL, -261839466),
	(1, 65520000, -1, 302, NULL, 1512244023),
	(2, 65520000, 0, 305, 100, 460066621),
	(6, 65520000, 0, 309, 100, 516235967),
	(4, 65585000, -1, 312, NULL, 952378160),
	(5, 65585000, -1, 304, NULL, -1053546269),
	(8, 65585000, -1, 334, NULL, 285907308),
	(9, 65585000, -1, 302, NULL, 991406579),
	(3, 65590000, 0, 304, 100, 1658170327),
	(7, 65590000, 0, 295, 100, 703312717),
	(0, 65600000, -1, 305, NULL, 333212410),
	(1, 65600000, -1, 307, NULL, 1534864257),
	(2, 65600000, 0, 317, 100, 634904958),
	(6, 65600000, 0, 297, 100, -1512716153),
	(2, 65605000, 0, 315, 100, 1284792240),
	(6, 65615000, 0, 287, 100, 725984928);
INSERT INTO public.meter_ledgers VALUES
	(0, 0, 0, 65455000, 1, 0, 1, -1, 9223372036854775807, 9223372036854775807, 0, 0, -1, 0, -485218584),
	(1, 0, 0, 65455000, 1, 0, 1, -1, 9223372036854775807, 9223372036854775807, 0, 0, -1, 0, 1612754650),
	(2, 0, 0, 65455000, 1, 0, 1, -1, 9223372036854775807, 9223372036854775807, 0, 0, -1, 0, -527351683),
	(6, 0, 0, 65455000, 1, 0, 1, -1, 9223372036854775807, 9223372036854775807, 0, 0, -1, 0, -409236137);
INSERT INTO public.order_reports VALUES
	(2, 0, 1, 24, 65600000, 2654435791, 1820524326, 1, 0, 0, 0, -1638771230),
	(6, 0, 1, 37, 65630000, 4791479, 1384189833, 0, 0, 0, 0, 1750066414);
INSERT INTO public.orders VALUES
	(1384189833, 6, 0, 0, 0.5, 72801168, '\x7368696674', 65601168, 1, 65630000, 1, 0, 1, '\x', 1, 4294967333, 4791479, 0, -1350032132),
	(1820524326, 2, 0, 1, 0, 0, '\x63726577', 65587537, 1, 65600000, 1, 0, 1, '\x', 1, 0, 0, 1, -1695467388);
INSERT INTO public.record_rows VALUES
	(1, 1, 65455000, 0, 0, 0, 1.018796e+07, 0, 0, 0, 1719642866),
	(1, 2, 65485000, 0, 0, 0, -3.3200113e+12, 3, 3, 0, 1453860579),
	(1, 3, 65590000, 72057604448386854, 0, 0, 0, 12, 16, 0, 1846881297),
	(1, 4, 65590000, 0, 0, 0, 0, 12, 17, 0, 249438793),
	(1, 5, 65590000, 2003137123, 0, 0, 0, 12, 18, 0, -125647467),
	(1, 6, 65590000, 0, 0, 0, 0, 12, 19, 0, 1487905002),
	(1, 7, 65590000, 0, 0, 0, 0, 12, 20, 0, 909756891),
	(1, 8, 65590000, 0, 0, 0, 0, 12, 21, 0, 209634316),
	(1, 9, 65590000, 0, 0, 0, 0, 12, 22, 0, 467427970),
	(1, 10, 65590000, 281694020042753, 0, 0, 0, 12, 23, 0, 465380497),
	(1, 11, 65590000, 3315873652583391900, 0, 0, 0, 12, 24, 0, -1636912770),
	(1, 12, 65590000, 1943720189434590967, 0, 0, 0, 12, 25, 0, -1778031059),
	(1, 13, 65605000, 27153993609, 0, 0, 0, 12, 16, 0, -648874415),
	(1, 14, 65605000, 30924487142670336, 0, 0, 0, 12, 17, 0, 475160443),
	(1, 15, 65605000, 499934390387, 0, 0, 0, 12, 18, 0, 1784899697),
	(1, 16, 65605000, 0, 0, 0, 0, 12, 19, 0, 545507895),
	(1, 17, 65605000, 0, 0, 0, 0, 12, 20, 0, 1310040838),
	(1, 18, 65605000, 0, 0, 0, 0, 12, 21, 0, 264668971),
	(1, 19, 65605000, 0, 0, 0, 0, 12, 22, 0, 409215397),
	(1, 20, 65605000, 281754149584897, 0, 0, 0, 12, 23, 0, -521401002),
	(1, 21, 65605000, -7262074620445118143, 0, 0, 0, 12, 24, 0, -341264511),
	(1, 22, 65605000, -8778821894617924052, 0, 0, 0, 12, 25, 0, 1020660045),
	(1, 1, 65455000, 0, 0, 1, 3.620156e+06, 0, 0, 0, -492021860),
	(1, 2, 65485000, 0, 0, 1, -3.3200113e+12, 3, 3, 0, 1586645007),
	(1, 3, 65590000, 72057604448386854, 0, 1, 0, 12, 16, 0, 1714373373),
	(1, 4, 65590000, 0, 0, 1, 0, 12, 17, 0, 115625125),
	(1, 5, 65590000, 2003137123, 0, 1, 0, 12, 18, 0, -256332935),
	(1, 6, 65590000, 0, 0, 1, 0, 12, 19, 0, 1351994886),
	(1, 7, 65590000, 0, 0, 1, 0, 12, 20, 0, 1040426807),
	(1, 8, 65590000, 0, 0, 1, 0, 12, 21, 0, 71609056),
	(1, 9, 65590000, 0, 0, 1, 0, 12, 22, 0, 333843566),
	(1, 10, 65590000, 281694020042753, 0, 1, 0, 12, 23, 0, 327633533),
	(1, 11, 65590000, 3315873652583391900, 0, 1, 0, 12, 24, 0, -1772822638),
	(1, 12, 65590000, 1943720189434590967, 0, 1, 0, 12, 25, 0, -1640036159),
	(1, 13, 65605000, 27153993609, 0, 1, 0, 12, 16, 0, -781674307),
	(1, 14, 65605000, 30924487142670336, 0, 1, 0, 12, 17, 0, 342372759),
	(1, 15, 65605000, 499934390387, 0, 1, 0, 12, 18, 0, 1650001565),
	(1, 16, 65605000, 0, 0, 1, 0, 12, 19, 0, 683255003),
	(1, 17, 65605000, 0, 0, 1, 0, 12, 20, 0, 1177538026),
	(1, 18, 65605000, 0, 0, 1, 0, 12, 21, 0, 134015431),
	(1, 19, 65605000, 0, 0, 1, 0, 12, 22, 0, 274616137),
	(1, 20, 65605000, 281754149584897, 0, 1, 0, 12, 23, 0, -388602950),
	(1, 21, 65605000, -7262074620445118143, 0, 1, 0, 12, 24, 0, -476915347),
	(1, 22, 65605000, -8778821894617924052, 0, 1, 0, 12, 25, 0, 887908257),
	(1, 1, 65455000, 0, 0, 2, 1.6197649e+07, 0, 0, 0, 1164255389),
	(1, 2, 65455000, 4406442393600, 0, 2, 1, 1, 1, 0, 1111468218),
	(1, 3, 65455000, 0, 0, 2, 0, 4, 2, 0, 1605620768),
	(1, 4, 65460000, 2, 0, 2, 1, 2, 0, 0, 296596750),
	(1, 5, 65465000, 4406173958174, 0, 2, 1, 1, 0, 0, 175332280),
	(1, 6, 65465000, 0, 0, 2, 0, 4, 0, 0, 661285783),
	(1, 7, 65470000, 5, 0, 2, 1, 2, 0, 0, -1501116936),
	(1, 8, 65485000, 0, 0, 2, -3.3436336e+12, 3, 3, 0, 649061837),
	(1, 9, 65590000, 72057604448386854, 0, 2, 0, 12, 16, 0, 943705294),
	(1, 10, 65590000, 0, 0, 2, 0, 12, 17, 0, -1927083921),
	(1, 11, 65590000, 2003137123, 0, 2, 0, 12, 18, 0, 2071982003),
	(1, 12, 65590000, 0, 0, 2, 0, 12, 19, 0, 243613749),
	(1, 13, 65590000, 0, 0, 2, 0, 12, 20, 0, 1611868420),
	(1, 14, 65590000, 0, 0, 2, 0, 12, 21, 0, 566234409),
	(1, 15, 65590000, 0, 0, 2, 0, 12, 22, 0, 912436135),
	(1, 16, 65590000, 281694020042753, 0, 2, 0, 12, 23, 0, 352089273),
	(1, 17, 65590000, 3315873652583391900, 0, 2, 0, 12, 24, 0, -1859133098),
	(1, 18, 65590000, 1943720189434590967, 0, 2, 0, 12, 25, 0, 1284766972),
	(1, 19, 65590000, 4294967296, 0, 2, 0, 7, 5, 0, 1649158199),
	(1, 20, 65590000, 2003137123, 0, 2, 0, 7, 0, 0, 1609800766),
	(1, 21, 65590000, 1820524326, 0, 2, 0, 6, 1, 0, 1777902821),
	(1, 22, 65595000, 1820524326, 0, 2, 0, 9, 1, 0, 519983136),
	(1, 23, 65600000, 22, 0, 2, 1, 2, 0, 0, -1589379484),
	(1, 24, 65600000, -7046029160212136154, 0, 2, 0, 13, 3, 0, 1357834195),
	(1, 25, 65605000, 0, 0, 2, 0, 4, 5, 0, 764750043),
	(1, 26, 65605000, 27153993609, 0, 2, 0, 12, 16, 0, -645308287),
	(1, 27, 65605000, 30924487142670336, 0, 2, 0, 12, 17, 0, -191621201),
	(1, 28, 65605000, 499934390387, 0, 2, 0, 12, 18, 0, -1083231144),
	(1, 29, 65605000, 0, 0, 2, 0, 12, 19, 0, 1064161559),
	(1, 30, 65605000, 0, 0, 2, 0, 12, 20, 0, -1176082910),
	(1, 31, 65605000, 0, 0, 2, 0, 12, 21, 0, 271096843),
	(1, 32, 65605000, 0, 0, 2, 0, 12, 22, 0, 2143231074),
	(1, 33, 65605000, 281754149584897, 0, 2, 0, 12, 23, 0, -1157815188),
	(1, 34, 65605000, -7262074620445118143, 0, 2, 0, 12, 24, 0, 1503936703),
	(1, 35, 65605000, -8778821894617924052, 0, 2, 0, 12, 25, 0, 1724326007),
	(1, 1, 65470000, 0, 0, 3, 9.208667e+06, 0, 0, 0, 1434092169),
	(1, 2, 65470000, 4406448422912, 0, 3, 1, 1, 1, 0, -149508423),
	(1, 3, 65470000, 0, 0, 3, 0, 4, 2, 0, -2119883734),
	(1, 4, 65475000, 2, 0, 3, 1, 2, 0, 0, 1148711752),
	(1, 5, 65480000, 4406448422952, 0, 3, 1, 1, 0, 0, 1512788100),
	(1, 6, 65480000, 0, 0, 3, 0, 4, 0, 0, 41956294),
	(1, 7, 65485000, 5, 0, 3, 1, 2, 0, 0, 1548232778),
	(1, 1, 65470000, 0, 0, 4, 1.5138906e+07, 0, 0, 0, -1951377030),
	(1, 1, 65470000, 0, 0, 5, 1.205547e+07, 0, 0, 0, -517417546),
	(1, 1, 65455000, 0, 0, 6, 1.2838832e+07, 0, 0, 0, -671148627),
	(1, 2, 65455000, 4406443573248, 0, 6, 1, 1, 1, 0, 1196071928),
	(1, 3, 65455000, 0, 0, 6, 0, 4, 2, 0, 2136633232),
	(1, 4, 65460000, 2, 0, 6, 1, 2, 0, 0, 826543806),
	(1, 5, 65465000, 4406175137822, 0, 6, 1, 1, 0, 0, 252078330),
	(1, 6, 65465000, 0, 0, 6, 0, 4, 0, 0, 126079015),
	(1, 7, 65470000, 5, 0, 6, 1, 2, 0, 0, -2039513528),
	(1, 8, 65485000, 0, 0, 6, -3.3522235e+12, 3, 3, 0, -728887375),
	(1, 9, 65590000, 72057604448386854, 0, 6, 0, 12, 16, 0, 416708478),
	(1, 10, 65590000, 0, 0, 6, 0, 12, 17, 0, -1379224609),
	(1, 11, 65590000, 2003137123, 0, 6, 0, 12, 18, 0, 1536578563),
	(1, 12, 65590000, 0, 0, 6, 0, 12, 19, 0, 778894213),
	(1, 13, 65590000, 0, 0, 6, 0, 12, 20, 0, 1090163380),
	(1, 14, 65590000, 0, 0, 6, 0, 12, 21, 0, 19510937),
	(1, 15, 65590000, 0, 0, 6, 0, 12, 22, 0, 378212375),
	(1, 16, 65590000, 281694020042753, 0, 6, 0, 12, 23, 0, 873844489),
	(1, 17, 65590000, 3315873652583391900, 0, 6, 0, 12, 24, 0, -1312400666),
	(1, 18, 65590000, 1943720189434590967, 0, 6, 0, 12, 25, 0, 1819952972),
	(1, 19, 65605000, 27153993609, 0, 6, 0, 12, 16, 0, 590206768),
	(1, 20, 65605000, 30924487142670336, 0, 6, 0, 12, 17, 0, 872068323),
	(1, 21, 65605000, 499934390387, 0, 6, 0, 12, 18, 0, 1170965481),
	(1, 22, 65605000, 0, 0, 6, 0, 12, 19, 0, 768915618),
	(1, 23, 65605000, 0, 0, 6, 0, 12, 20, 0, 1128452499),
	(1, 24, 65605000, 0, 0, 6, 0, 12, 21, 0, 2030427204),
	(1, 25, 65605000, 0, 0, 6, 0, 12, 22, 0, 1856469706),
	(1, 26, 65605000, 281754149584897, 0, 6, 0, 12, 23, 0, 1140366528),
	(1, 27, 65605000, -7262074620445118143, 0, 6, 0, 12, 24, 0, 1220290071),
	(1, 28, 65605000, -8778821894617924052, 0, 6, 0, 12, 25, 0, 1242911266),
	(1, 29, 65605000, 4294967296, 0, 6, 0, 7, 5, 0, -845043026),
	(1, 30, 65605000, 499934390387, 0, 6, 0, 7, 0, 0, -302282134),
	(1, 31, 65605000, 312683593273225, 0, 6, 0.5, 6, 0, 0, 1367646590),
	(1, 32, 65615000, 17600314671137, 0, 6, 0.5, 1, 3, 0, -1729246748),
	(1, 33, 65615000, 0, 0, 6, 0, 4, 4, 0, -108978481),
	(1, 34, 65620000, 32, 0, 6, 0.958, 2, 0, 0, 1784520443),
	(1, 35, 65625000, 1384189833, 0, 6, 0, 9, 3, 0, 473198430),
	(1, 36, 65630000, 35, 0, 6, 0.875, 2, 0, 0, -1074563610),
	(1, 37, 65630000, 20579246988660617, 0, 6, 0, 13, 2, 0, 2137600473),
	(1, 1, 65470000, 0, 0, 7, 1.3585547e+07, 0, 0, 0, 305722585),
	(1, 2, 65470000, 4406725574656, 0, 7, 1, 1, 1, 0, 977178602),
	(1, 3, 65470000, 0, 0, 7, 0, 4, 2, 0, -1588813926),
	(1, 4, 65475000, 2, 0, 7, 1, 2, 0, 0, 1688094968),
	(1, 5, 65480000, 4406457139235, 0, 7, 1, 1, 0, 0, 1330772610),
	(1, 6, 65480000, 0, 0, 7, 0, 4, 0, 0, 577341558),
	(1, 7, 65485000, 5, 0, 7, 1, 2, 0, 0, 2090963962),
	(1, 1, 65470000, 0, 0, 8, 1.0801034e+07, 0, 0, 0, -1927194550),
	(1, 1, 65470000, 0, 0, 9, 1.1832371e+07, 0, 0, 0, 66658599);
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
	(0, 65461000, '\x080000a36608bf02080100a36608a702090600a36608b00264090200a36608ac0264', 3573377719),
	(0, 65466001, '\x080000a56608ac02080100a56608a502', 2825087704),
	(0, 65469000, '\x090600a566089f0264', 4229132395),
	(0, 65470001, '\x090200a56608a30264', 3932679751),
	(0, 65475001, '\x090300a66608a90264080400a66608ab02080500a66608b202', 1817151193),
	(0, 65477001, '\x090700a66608b50264080800a66608b102080900a66608b402090700a76608a70264', 2579492740),
	(0, 65478001, '\x090300a76608ab0264080500a76608b502080400a76608ad02', 3815781120),
	(0, 65479001, '\x080800a76608bb02080900a76608ad02', 2924597567),
	(0, 65516001, '\x080500ad6608b102080400ad6608bf02090300ae6608ac0264', 154992571),
	(0, 65517001, '\x080800ad6608b202080900ad6608a902090700ae6608b10264', 2416619514),
	(0, 65521000, '\x090200b06608b10264080000b06608a802080100b06608ae02090600b06608b50264', 1778690182),
	(0, 65600000, '\x080500bd6608b002080400bd6608b802090300be6608b00264080800bd6608ce02080900bd6608ae02090700be6608a70264', 2576482650),
	(0, 65601001, '\x080000c06608b102080100c06608b302090600c06608a90264090200c06608bd0264', 1716449599),
	(0, 65606000, '\x090200c16608bb0264', 2610026265),
	(0, 65621000, '\x090600c366089f0264', 513452729);
INSERT INTO public.statuses VALUES
	(0, '\x800002f1a2a41f0006110000c06610b102010c010c00ffffe374000000f1a2a41f0006110000c06610b302010c010c00ffffe374000000f1a2a41f0006190000c16695808004bb02012301180bffffe374612a81f76400000081f4a31f0006120000be6610b00201070107000200e3746400000081f4a31f0006110000bd6610b80201010000010300e37400000081f4a31f0006110000bd6610b00201010000010300e37400000099e6a51f0006120000c366149f020112011200ffffe3746400000081f4a31f0006120000be6610a70201070107000600e3746400000081f4a31f0006110000bd6610ce0201010000010700e37400000081f4a31f0006110000bd6610ae0201010000010700e374000000', 685030706);
INSERT INTO public.store_state VALUES
	(208, '\x2f746d702f63692f722f383339643336622f70696c6f742f6261636b75702e73716c697465', 2833200575, 1571336106, '\xff53544d48ff53ff90d38ed7f70e937e898dbb6290915856');
INSERT INTO public.stormmesh_schema VALUES
	(6, NULL);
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
ALTER TABLE ONLY public.meter_ledgers
    ADD CONSTRAINT meter_ledgers_pkey PRIMARY KEY (site_id, asset_id);
ALTER TABLE ONLY public.order_reports
    ADD CONSTRAINT order_reports_pkey PRIMARY KEY (site_id, asset_id);
ALTER TABLE ONLY public.orders
    ADD CONSTRAINT orders_pkey PRIMARY KEY (order_id, site_id);
ALTER TABLE ONLY public.record_rows
    ADD CONSTRAINT record_rows_pkey PRIMARY KEY (site_id, epoch, sequence);
ALTER TABLE ONLY public.sites
    ADD CONSTRAINT sites_pkey PRIMARY KEY (site_id);
ALTER TABLE ONLY public.statuses
    ADD CONSTRAINT statuses_pkey PRIMARY KEY (first_site_id);
ALTER TABLE ONLY public.store_alarms
    ADD CONSTRAINT store_alarms_pkey PRIMARY KEY (alarm, site_id);
ALTER TABLE ONLY public.totalisers
    ADD CONSTRAINT totalisers_pkey PRIMARY KEY (site_id, asset_id);
CREATE INDEX level_rows_by_site ON public.level_rows USING btree (site_id, time_ms);
CREATE INDEX record_rows_by_kind ON public.record_rows USING btree (kind_id, site_id, epoch, sequence);
CREATE INDEX status_history_by_time ON public.status_history USING btree (end_ms);
