// The relations of pg_catalog, with the columns of PostgreSQL 15.

#include <absl/strings/str_join.h>

#include "query/sql/datetime.h"
#include "query/sql/session_description.h"
#include "query/sql/system_execution.h"

namespace redoguard::sql {
namespace {

int64_t get_collation_oid(TypeId type) {
  return is_string_type(get_element_type(type)) ? kDefaultCollationOid : 0;
}

std::string_view get_storage(TypeId type) {
  return get_type_length(type) > 0 ? "p" : type == TypeId::kNumeric ? "m" : "x";
}

std::string_view get_category(TypeId type) {
  type = get_base_type(type);
  if (is_array_type(type)) return "A";
  if (is_number_type(type)) return "N";
  if (is_string_type(type)) return "S";
  if (is_datetime_type(type)) return "D";
  return type == TypeId::kBoolean ? "B" : type == TypeId::kInterval ? "T" : "U";
}

template <typename Element, typename Function>
std::string format_numbers(const std::vector<Element>& elements, Function get_number) {
  const auto append_number = [&](std::string* text, const Element& element) {
    *text += std::to_string(get_number(element));
  };
  return "{" + absl::StrJoin(elements, ",", append_number) + "}";
}

void add_namespaces(SystemRowWriter& writer) {
  for (const auto& [oid, name] : kNamespaces)
    writer.add_row({{"oid", oid}, {"nspname", name}, {"nspowner", kOwnerOid}});
}

void add_access_methods(SystemRowWriter& writer) {
  writer.add_row({{"oid", kHeapMethodOid}, {"amname", "heap"}, {"amtype", "t"}});
  writer.add_row({{"oid", kBtreeMethodOid}, {"amname", "btree"}, {"amtype", "i"}});
}

void add_collations(SystemRowWriter& writer) {
  writer.add_row(
      {{"oid", kDefaultCollationOid}, {"collnamespace", kCatalogNamespace.oid}, {"collowner", kOwnerOid}});
}

void add_databases(SystemRowWriter& writer) {
  writer.add_row({{"datname", writer.execution.get_session().get_database_name()}, {"datdba", kOwnerOid}});
}

void add_roles(SystemRowWriter& writer) {
  writer.add_row({{"rolname", writer.execution.get_session().get_user_name()}, {"oid", kOwnerOid}});
}

// Only the settings that cannot change.
void add_settings(SystemRowWriter& writer) {
  for (const std::string_view name : {"integer_datetimes", "max_identifier_length", "max_index_keys",
                                      "server_encoding", "server_version", "server_version_num"}) {
    writer.add_row({{"name", name}, {"setting", writer.execution.get_session().get_setting(name)}});
  }
}

void add_types(SystemRowWriter& writer) {
  for (const TypeId type : list_system_types()) {
    writer.add_row({{"oid", get_type_oid(type)},
                    {"typname", get_internal_type_name(type)},
                    {"typnamespace", kCatalogNamespace.oid},
                    {"typowner", kOwnerOid},
                    {"typlen", get_type_length(type)},
                    {"typbyval", is_stored_as_integer(type)},
                    {"typcategory", get_category(type)},
                    {"typstorage", get_storage(type)},
                    {"typcollation", get_collation_oid(type)}});
    if (is_array_type(type)) {
      writer.set_cells({{"typelem", get_type_oid(get_element_type(type))}, {"typinput", "array_in"}});
    } else {
      writer.set_cells({{"typarray", get_type_oid(get_array_type(type))},
                        {"typinput", get_internal_type_name(type) + "_in"}});
    }
  }
}

void add_classes(SystemRowWriter& writer) {
  const auto add_class = [&writer](const auto& relation, std::string_view kind, int64_t method_oid) {
    writer.add_row({{"oid", relation.oid},
                    {"relname", relation.name},
                    {"relnamespace", kPublicNamespace.oid},
                    {"relowner", kOwnerOid},
                    {"relam", method_oid},
                    {"relkind", kind},
                    {"relnatts", relation.columns.size()}});
  };
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    add_class(table, "r", kHeapMethodOid);
    writer.set_cells({{"relhasindex", !table.all_indexes.empty()},
                      {"relchecks", table.checks.size()},
                      {"relreplident", "d"}});
    for (const SystemIndex& index : table.all_indexes) add_class(index, "i", kBtreeMethodOid);
  }
}

void add_attributes(SystemRowWriter& writer) {
  const auto add_attribute = [&writer](int64_t relation_oid, size_t number, const Column& column) {
    const TypeId type = column.type.id;
    writer.add_row({{"attrelid", relation_oid},
                    {"attname", column.name},
                    {"atttypid", get_type_oid(type)},
                    {"attlen", get_type_length(type)},
                    {"attnum", number},
                    {"atttypmod", column.type.modifier},
                    {"attbyval", is_stored_as_integer(type)},
                    {"attstorage", get_storage(type)},
                    {"attcollation", get_collation_oid(type)}});
  };
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (size_t number = 1; const Column& column : table.columns) {
      add_attribute(table.oid, number++, column);
      writer.set_cells(
          {{"attnotnull", column.is_not_null}, {"atthasdef", format_default(column, {}).has_value()}});
    }
    for (const SystemIndex& index : table.all_indexes) {
      for (size_t number = 1; const IndexColumn& column : index.columns)
        add_attribute(index.oid, number++, table.columns[column.column_index]);
    }
  }
}

void add_defaults(SystemRowWriter& writer) {
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (size_t index = 0; index < table.columns.size(); ++index) {
      if (const auto text = format_default(table.columns[index], writer.execution.context.time_zone))
        writer.add_row({{"adrelid", table.oid}, {"adnum", index + 1}, {"adbin", text}});
    }
  }
}

void add_indexes(SystemRowWriter& writer) {
  const auto get_number = [](const IndexColumn& column) { return column.column_index + 1; };
  const auto get_options = [](const IndexColumn& column) {
    return (column.order.is_descending ? 1 : 0) | (column.order.has_nulls_first ? 2 : 0);
  };
  const auto get_class = [](const IndexColumn& /*column*/) { return 0; };
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    const auto get_collation = [&table](const IndexColumn& column) {
      return get_collation_oid(table.columns[column.column_index].type.id);
    };
    for (const SystemIndex& index : table.all_indexes) {
      writer.add_row({{"indexrelid", index.oid},
                      {"indrelid", table.oid},
                      {"indnatts", index.columns.size()},
                      {"indnkeyatts", index.columns.size()},
                      {"indisunique", index.is_unique},
                      {"indisprimary", index.is_primary},
                      {"indkey", format_numbers(index.columns, get_number)},
                      {"indcollation", format_numbers(index.columns, get_collation)},
                      {"indclass", format_numbers(index.columns, get_class)},
                      {"indoption", format_numbers(index.columns, get_options)}});
    }
  }
}

void add_constraints(SystemRowWriter& writer) {
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (const SystemConstraint& constraint : table.constraints) {
      writer.add_row(
          {{"oid", constraint.oid},
           {"conname", constraint.name},
           {"connamespace", kPublicNamespace.oid},
           {"conrelid", table.oid},
           {"conkey", format_numbers(constraint.column_indexes, [](size_t index) { return index + 1; })}});
      if (const SystemIndex* index = constraint.index) {
        writer.set_cells(
            {{"contype", index->is_primary ? "p" : "u"}, {"conindid", index->oid}, {"connoinherit", true}});
      } else {
        writer.set_cells({{"contype", "c"},
                          {"convalidated", constraint.check->is_valid},
                          {"conbin", "(" + constraint.check->text + ")"}});
      }
    }
  }
}

void add_table_summaries(SystemRowWriter& writer) {
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    writer.add_row({{"tablename", table.name},
                    {"tableowner", writer.execution.get_session().get_user_name()},
                    {"hasindexes", !table.all_indexes.empty()}});
  }
}

void add_index_summaries(SystemRowWriter& writer) {
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (const SystemIndex& index : table.all_indexes) {
      writer.add_row({{"tablename", table.name},
                      {"indexname", index.name},
                      {"indexdef", format_index(table, index, false)}});
    }
  }
}

std::optional<int64_t> convert_time(std::optional<WallTime> time) {
  return time ? std::optional(convert_wall_time(*time)) : std::nullopt;
}

void add_sessions(SystemRowWriter& writer) {
  const std::string database_name = writer.execution.get_session().get_database_name();
  for (const InstanceSessions& instance : writer.execution.get_session().fetch_site_sessions()) {
    if (instance.failure)
      writer.add_row({{"instance", instance.instance}, {"backend_type", "unreachable instance"}});
    for (const auto& [process_id, user_name, application_name, details] : instance.sessions) {
      writer.add_row({{"instance", instance.instance},
                      {"backend_type", "client backend"},
                      {"datname", database_name},
                      {"pid", process_id},
                      {"usename", user_name},
                      {"application_name", application_name},
                      {"query", details ? details->query : "<insufficient privilege>"}});
      if (!details) continue;
      writer.set_cells({{"client_addr", details->client_host},
                        {"client_port", details->client_port},
                        {"backend_start", convert_time(details->login_time)},
                        {"xact_start", convert_time(details->transaction_start_time)},
                        {"query_start", convert_time(details->query_start_time)},
                        {"state_change", convert_time(details->state_change_time)},
                        {"wait_event_type", details->wait_event_type},
                        {"wait_event", details->wait_event},
                        {"state", details->state}});
    }
  }
}

constexpr auto kRelations = std::to_array<SystemRelation>({
    {"pg_am", "oid:oid amname:name amhandler:regproc amtype:char", add_access_methods},
    {"pg_attrdef", "oid:oid adrelid:oid adnum:int2 adbin:text", add_defaults, true},
    {"pg_attribute",
     "attrelid:oid attname:name atttypid:oid attstattarget:int4=-1 attlen:int2 attnum:int2 attndims:int4=0 "
     "attcacheoff:int4=-1 atttypmod:int4 attbyval:bool attalign:char attstorage:char attcompression:char= "
     "attnotnull:bool atthasdef:bool atthasmissing:bool attidentity:char= attgenerated:char= "
     "attisdropped:bool attislocal:bool=t attinhcount:int4=0 attcollation:oid attacl:_text attoptions:_text "
     "attfdwoptions:_text attmissingval:_text",
     add_attributes, true},
    {"pg_class",
     "oid:oid relname:name relnamespace:oid reltype:oid reloftype:oid relowner:oid relam:oid relfilenode:oid "
     "reltablespace:oid relpages:int4=0 reltuples:int8=-1 relallvisible:int4=0 reltoastrelid:oid "
     "relhasindex:bool relisshared:bool relpersistence:char=p relkind:char relnatts:int2 relchecks:int2=0 "
     "relhasrules:bool relhastriggers:bool relhassubclass:bool relrowsecurity:bool relforcerowsecurity:bool "
     "relispopulated:bool=t relreplident:char=n relispartition:bool relrewrite:oid relfrozenxid:oid "
     "relminmxid:oid relacl:_text reloptions:_text relpartbound:text",
     add_classes, true},
    {"pg_collation",
     "oid:oid collname:name=default collnamespace:oid collowner:oid collprovider:char=d "
     "collisdeterministic:bool=t collencoding:int4=-1 collcollate:text collctype:text colliculocale:text "
     "collversion:text",
     add_collations},
    {"pg_constraint",
     "oid:oid conname:name connamespace:oid contype:char condeferrable:bool condeferred:bool "
     "convalidated:bool=t conrelid:oid contypid:oid conindid:oid conparentid:oid confrelid:oid "
     "confupdtype:char= confdeltype:char= confmatchtype:char= conislocal:bool=t coninhcount:int4=0 "
     "connoinherit:bool conkey:_int2 confkey:_int2 conpfeqop:_oid conppeqop:_oid conffeqop:_oid "
     "confdelsetcols:_int2 conexclop:_oid conbin:text",
     add_constraints, true},
    {"pg_database",
     "oid:oid=5 datname:name datdba:oid encoding:int4=6 datlocprovider:char=c datistemplate:bool "
     "datallowconn:bool=t datconnlimit:int4=-1 datfrozenxid:oid datminmxid:oid dattablespace:oid "
     "datcollate:text=C datctype:text=C daticulocale:text datcollversion:text datacl:_text",
     add_databases},
    {"pg_index",
     "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool indnullsnotdistinct:bool "
     "indisprimary:bool indisexclusion:bool indimmediate:bool=t indisclustered:bool indisvalid:bool=t "
     "indcheckxmin:bool indisready:bool=t indislive:bool=t indisreplident:bool indkey:int2vector "
     "indcollation:oidvector indclass:oidvector indoption:int2vector indexprs:text indpred:text",
     add_indexes, true},
    {"pg_indexes", "schemaname:name=public tablename:name indexname:name tablespace:name indexdef:text",
     add_index_summaries, true},
    {"pg_namespace", "oid:oid nspname:name nspowner:oid nspacl:_text", add_namespaces},
    {"pg_roles",
     "rolname:name rolsuper:bool rolinherit:bool=t rolcreaterole:bool rolcreatedb:bool rolcanlogin:bool=t "
     "rolreplication:bool rolconnlimit:int4=-1 rolpassword:text rolvaliduntil:timestamptz rolbypassrls:bool "
     "rolconfig:_text oid:oid",
     add_roles},
    {"pg_settings", "name:text setting:text unit:text context:text=internal", add_settings},
    {"pg_stat_activity",
     "datid:oid=5 datname:name pid:int4 leader_pid:int4 usesysid:oid usename:name application_name:text "
     "client_addr:text client_hostname:text client_port:int4 backend_start:timestamptz "
     "xact_start:timestamptz query_start:timestamptz state_change:timestamptz wait_event_type:text "
     "wait_event:text state:text backend_xid:int8 backend_xmin:int8 query_id:int8 query:text "
     "backend_type:text instance:text",
     add_sessions},
    {"pg_tables",
     "schemaname:name=public tablename:name tableowner:name tablespace:name hasindexes:bool hasrules:bool "
     "hastriggers:bool rowsecurity:bool",
     add_table_summaries, true},
    {"pg_type",
     "oid:oid typname:name typnamespace:oid typowner:oid typlen:int2 typbyval:bool typtype:char=b "
     "typcategory:char typispreferred:bool typisdefined:bool=t typdelim:char=, typrelid:oid "
     "typsubscript:regproc typelem:oid typarray:oid typinput:regproc typoutput:regproc typreceive:regproc "
     "typsend:regproc typmodin:regproc typmodout:regproc typanalyze:regproc typalign:char typstorage:char "
     "typnotnull:bool typbasetype:oid typtypmod:int4=-1 typndims:int4=0 typcollation:oid typdefaultbin:text "
     "typdefault:text typacl:_text",
     add_types},
    // Clients join these, which describe objects that the SQL subset lacks.
    {"pg_auth_members", "roleid:oid member:oid grantor:oid admin_option:bool"},
    {"pg_depend",
     "classid:oid objid:oid objsubid:int4 refclassid:oid refobjid:oid refobjsubid:int4 deptype:char"},
    {"pg_description", "objoid:oid classoid:oid objsubid:int4 description:text"},
    {"pg_enum", "oid:oid enumtypid:oid enumsortorder:numeric enumlabel:name"},
    {"pg_extension",
     "oid:oid extname:name extowner:oid extnamespace:oid extrelocatable:bool extversion:text extconfig:_oid "
     "extcondition:_text"},
    {"pg_inherits", "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool"},
    {"pg_opclass",
     "oid:oid opcmethod:oid opcname:name opcnamespace:oid opcowner:oid opcfamily:oid opcintype:oid "
     "opcdefault:bool opckeytype:oid"},
    {"pg_policy",
     "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid polqual:text "
     "polwithcheck:text"},
    {"pg_publication",
     "oid:oid pubname:name pubowner:oid puballtables:bool pubinsert:bool pubupdate:bool pubdelete:bool "
     "pubtruncate:bool pubviaroot:bool"},
    {"pg_publication_namespace", "oid:oid pnpubid:oid pnnspid:oid"},
    {"pg_publication_rel", "oid:oid prpubid:oid prrelid:oid prqual:text prattrs:int2vector"},
    {"pg_range",
     "rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid rngsubopc:oid rngcanonical:regproc "
     "rngsubdiff:regproc"},
    {"pg_sequence",
     "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 seqcache:int8 "
     "seqcycle:bool"},
    {"pg_statistic_ext",
     "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid stxstattarget:int4 stxkeys:int2vector "
     "stxkind:_char stxexprs:text"},
    {"pg_tablespace", "oid:oid spcname:name spcowner:oid spcacl:_text spcoptions:_text"},
    {"pg_views", "schemaname:name viewname:name viewowner:name definition:text"},
});

}  // namespace

std::span<const SystemRelation> get_pg_catalog_relations() { return kRelations; }

}  // namespace redoguard::sql
