find_package(PostgreSQL REQUIRED GLOBAL)
redoguard_add_component(dev DEPENDS redoguard_server PostgreSQL::PostgreSQL)
