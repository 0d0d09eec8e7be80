-- Modifiers of types
SELECT 'abcdef'::char(3)
SELECT 'abcdef'::char
SELECT CAST(campaign AS character(12)) FROM ads
SELECT 'abc'::varchar(0)
SELECT ARRAY['abcdef']::varchar(3)[]
SELECT ARRAY['2025-03-01 10:00:00.7']::timestamp(0)[]
SELECT '10:00:00.7'::time(0)
SELECT '1.7 seconds'::interval(0)
SELECT 99.995::numeric(4, 2)
SELECT 100::numeric(4, 2)
SELECT '100'::numeric(4, 2)
SELECT 100::float8::numeric(4, 2)
SELECT '1e300'::float8::numeric(38, 2)
SELECT max(revenue::numeric(4, 2)) FROM ads
