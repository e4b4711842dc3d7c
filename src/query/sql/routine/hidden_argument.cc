#include "query/sql/routine/hidden_argument.h"

#include <algorithm>

#include "query/sql/catalog/object_store.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {
namespace {

constexpr auto kFunctionsWithEffect = std::to_array<std::string_view>(
    {"nextval", "setval", "set_config", "pg_notify", "pg_cancel_backend", "pg_terminate_backend",
     "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared"});

// The functions without side effects in pg_proc of PostgreSQL 15, except those that start with pg_ or only
// implement an operator or a type. Spaces enclose each name.
constexpr std::string_view kPostgresFunctionNames =
    " abbrev abs aclcontains acldefault aclexplode aclinsert aclremove acos acosd acosh age area array_agg "
    "array_append array_dims array_fill array_length array_lower array_ndims array_position "
    "array_positions array_prepend array_remove array_replace array_to_json array_to_string "
    "array_to_tsvector array_upper ascii asin asind asinh atan atan2 atan2d atand atanh avg bit bit_and "
    "bit_count bit_length bit_or bit_xor bool bool_and bool_or bound_box box bpchar broadcast cardinality "
    "cash_words cbrt ceil ceiling center char char_length character_length chr cidr circle "
    "clock_timestamp col_description concat concat_ws convert convert_from convert_to corr cos cosd cosh "
    "cot cotd count covar_pop covar_samp cume_dist current_database current_query current_schema "
    "current_schemas current_setting current_user database_to_xml database_to_xml_and_xmlschema "
    "database_to_xmlschema date date_bin date_part date_trunc datemultirange daterange "
    "daterange_canonical decode degrees dense_rank dexp diagonal diameter div dlog1 dlog10 dround dtrunc "
    "encode enum_first enum_last enum_range every exp extract factorial family first_value floor format "
    "format_type gcd generate_series generate_subscripts get_bit get_byte get_current_ts_config "
    "getdatabaseencoding has_any_column_privilege has_column_privilege has_database_privilege "
    "has_foreign_data_wrapper_privilege has_function_privilege has_language_privilege "
    "has_parameter_privilege has_schema_privilege has_sequence_privilege has_server_privilege "
    "has_table_privilege has_tablespace_privilege has_type_privilege height host hostmask "
    "inet_client_addr inet_client_port inet_merge inet_same_family inet_server_addr inet_server_port "
    "initcap is_normalized isclosed isempty isfinite ishorizontal isopen isparallel isperp isvertical "
    "json_agg json_array_elements json_array_elements_text json_array_length json_build_array "
    "json_build_object json_each json_each_text json_extract_path json_extract_path_text json_object "
    "json_object_agg json_object_keys json_populate_record json_populate_recordset json_strip_nulls "
    "json_to_record json_to_recordset json_to_tsvector json_typeof jsonb_agg jsonb_array_elements "
    "jsonb_array_elements_text jsonb_array_length jsonb_build_array jsonb_build_object jsonb_each "
    "jsonb_each_text jsonb_extract_path jsonb_extract_path_text jsonb_insert jsonb_object "
    "jsonb_object_agg jsonb_object_keys jsonb_path_exists jsonb_path_exists_tz jsonb_path_match "
    "jsonb_path_match_tz jsonb_path_query jsonb_path_query_array jsonb_path_query_array_tz "
    "jsonb_path_query_first jsonb_path_query_first_tz jsonb_path_query_tz jsonb_populate_record "
    "jsonb_populate_recordset jsonb_pretty jsonb_set jsonb_set_lax jsonb_strip_nulls jsonb_to_record "
    "jsonb_to_recordset jsonb_to_tsvector jsonb_typeof justify_days justify_hours justify_interval lag "
    "last_value lcm lead left length like like_escape line ln log log10 lower lower_inc lower_inf lpad "
    "lseg ltrim macaddr macaddr8 macaddr8_set7bit make_date make_interval make_time make_timestamp "
    "make_timestamptz makeaclitem masklen max md5 min min_scale mod mode money multirange mxid_age name "
    "nameconcatoid netmask network normalize notlike now npoints nth_value ntile num_nonnulls num_nulls "
    "numeric numeric_div_trunc numeric_exp numeric_ln numeric_log numeric_sqrt nummultirange numnode "
    "numrange obj_description octet_length oid oidvectortypes overlaps overlay parse_ident path pclose "
    "percent_rank percentile_cont percentile_disc phraseto_tsquery pi plainto_tsquery point polygon popen "
    "position pow power querytree quote_ident quote_literal quote_nullable radians radius random "
    "range_agg range_intersect_agg range_merge rank regclass regexp_count regexp_instr regexp_like "
    "regexp_match regexp_matches regexp_replace regexp_split_to_array regexp_split_to_table regexp_substr "
    "regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy repeat "
    "replace reverse right round row_number row_security_active row_to_json rpad rtrim scale "
    "schema_to_xml schema_to_xml_and_xmlschema schema_to_xmlschema session_user set_bit set_byte "
    "set_masklen setweight sha224 sha256 sha384 sha512 shobj_description sign similar_escape "
    "similar_to_escape sin sind sinh slope spg_poly_quad_compress split_part sqrt statement_timestamp "
    "stddev stddev_pop stddev_samp string_agg string_to_array string_to_table strip strpos substr "
    "substring sum table_to_xml table_to_xml_and_xmlschema table_to_xmlschema tan tand tanh text textlen "
    "time timeofday timestamp timestamptz timetz to_ascii to_char to_date to_hex to_json to_jsonb "
    "to_number to_regclass to_regcollation to_regnamespace to_regoper to_regoperator to_regproc "
    "to_regprocedure to_regrole to_regtype to_timestamp to_tsquery to_tsvector transaction_timestamp "
    "translate trim_array trim_scale trunc ts_debug ts_delete ts_filter ts_headline ts_lexize ts_parse "
    "ts_rank ts_rank_cd ts_rewrite ts_token_type tsmultirange tsquery_phrase tsrange tstzmultirange "
    "tstzrange tsvector_to_array txid_current txid_current_if_assigned txid_current_snapshot "
    "txid_snapshot_xip txid_snapshot_xmax txid_snapshot_xmin txid_status txid_visible_in_snapshot unistr "
    "unnest upper upper_inc upper_inf var_pop var_samp varchar variance version websearch_to_tsquery "
    "width width_bucket xid xml xml_is_well_formed xml_is_well_formed_content xml_is_well_formed_document "
    "xmlagg xmlcomment xmlexists xmlvalidate xpath xpath_exists ";

bool is_postgres_function(const QualifiedName& name) {
  return name.schema.empty() && kPostgresFunctionNames.find(" " + name.name + " ") != std::string_view::npos;
}

}  // namespace

bool can_skip_hidden_argument(const RoutineSql& argument, const SqlError& error,
                              const StoredFunction& function, const RunContext& run) {
  if (error.code != sqlstate::kFeatureNotSupported && error.code != sqlstate::kUndefinedFunction)
    return false;
  const ParseTree tree(argument.text);
  TreeStore store(run);
  CatalogResolver objects(get_search_path(function.search_path_prefix), make_row_reader(store));
  bool has_effect = has_locking_clause(tree.get_root());
  Routine calls;
  visit_nodes(tree.get_root().base, [&](const Node& node) {
    if (node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return;
    const PgQuery__FuncCall& call = *node.func_call;
    has_effect |=
        std::ranges::count(kFunctionsWithEffect, get_string(*call.funcname[call.n_funcname - 1])) != 0;
    if (!may_be_stored_function(call)) return;
    QualifiedName name = get_qualified_name({call.funcname, call.n_funcname});
    if (!is_postgres_function(name) || objects.find_object(ObjectKind::kFunction, name))
      calls.called_functions.push_back(std::move(name));
  });
  // A missing function counts as one that writes.
  return !has_effect && compute_call_effect(calls, objects) == CallEffect::kNone;
}

}  // namespace redoguard::sql
