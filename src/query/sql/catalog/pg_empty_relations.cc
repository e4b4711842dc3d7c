// The relations of pg_catalog for the kinds of objects that no user can create. Clients join them, and
// pg_dump reads them all. They do not list built-in objects.

#include "query/sql/catalog/pg_objects.h"

namespace redoguard::sql {
namespace {

constexpr auto kEmptyRelations = std::to_array<SystemRelation>({
    {"pg_amop",
     "oid:oid amopfamily:oid amoplefttype:oid amoprighttype:oid amopstrategy:int2 amoppurpose:char "
     "amopopr:oid amopmethod:oid amopsortfamily:oid"},
    {"pg_amproc",
     "oid:oid amprocfamily:oid amproclefttype:oid amprocrighttype:oid amprocnum:int2 amproc:oid"},
    {"pg_cast", "oid:oid castsource:oid casttarget:oid castfunc:oid castcontext:char castmethod:char"},
    {"pg_conversion",
     "oid:oid conname:name connamespace:oid conowner:oid conforencoding:int4 contoencoding:int4 "
     "conproc:oid condefault:bool"},
    {"pg_db_role_setting", "setdatabase:oid setrole:oid setconfig:_text"},
    {"pg_event_trigger",
     "oid:oid evtname:name evtevent:name evtowner:oid evtfoid:oid evtenabled:char evttags:_text"},
    {"pg_foreign_data_wrapper",
     "oid:oid fdwname:name fdwowner:oid fdwhandler:oid fdwvalidator:oid fdwacl:_text fdwoptions:_text"},
    {"pg_foreign_server",
     "oid:oid srvname:name srvowner:oid srvfdw:oid srvtype:text srvversion:text srvacl:_text "
     "srvoptions:_text"},
    {"pg_foreign_table", "ftrelid:oid ftserver:oid ftoptions:_text"},
    {"pg_largeobject_metadata", "oid:oid lomowner:oid lomacl:_text"},
    {"pg_matviews",
     "schemaname:name matviewname:name matviewowner:name tablespace:name hasindexes:bool ispopulated:bool "
     "definition:text"},
    {"pg_operator",
     "oid:oid oprname:name oprnamespace:oid oprowner:oid oprkind:char oprcanmerge:bool oprcanhash:bool "
     "oprleft:oid oprright:oid oprresult:oid oprcom:oid oprnegate:oid oprcode:oid oprrest:oid oprjoin:oid"},
    {"pg_opfamily", "oid:oid opfmethod:oid opfname:name opfnamespace:oid opfowner:oid"},
    {"pg_seclabels",
     "objoid:oid classoid:oid objsubid:int4 objtype:text objnamespace:oid objname:text provider:text "
     "label:text"},
    {"pg_shdescription", "objoid:oid classoid:oid description:text"},
    {"pg_shseclabel", "objoid:oid classoid:oid provider:text label:text"},
    {"pg_subscription",
     "oid:oid subdbid:oid subskiplsn:text subname:name subowner:oid subenabled:bool subbinary:bool "
     "substream:bool subtwophasestate:char subdisableonerr:bool subconninfo:text subslotname:name "
     "subsynccommit:text subpublications:_text"},
    {"pg_transform", "oid:oid trftype:oid trflang:oid trffromsql:oid trftosql:oid"},
    {"pg_ts_config", "oid:oid cfgname:name cfgnamespace:oid cfgowner:oid cfgparser:oid"},
    {"pg_ts_dict",
     "oid:oid dictname:name dictnamespace:oid dictowner:oid dicttemplate:oid dictinitoption:text"},
    {"pg_ts_parser",
     "oid:oid prsname:name prsnamespace:oid prsstart:oid prstoken:oid prsend:oid prsheadline:oid "
     "prslextype:oid"},
    {"pg_ts_template", "oid:oid tmplname:name tmplnamespace:oid tmplinit:oid tmpllexize:oid"},
});

}  // namespace

std::span<const SystemRelation> get_empty_relations() { return kEmptyRelations; }

}  // namespace redoguard::sql
