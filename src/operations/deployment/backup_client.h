// Sends the report of a backup to the historian whose store was read.
#pragma once

#include "operations/deployment/deployment.h"
#include "services/historian/backup/backup_report.h"

namespace stormmesh {

// Returns once the report is durable. Throws std::runtime_error if the historian of `store` does not answer.
void send_backup_report(const Deployment& deployment, const StoreLocation& store, const BackupReport& report);

}  // namespace stormmesh
