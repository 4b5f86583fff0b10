// Generated protobuf code registers its messages with the shared libprotobuf at load time, and a
// second registration aborts the process. That would hit every preloaded program that contains the
// same messages: `leasefs` itself, and those linked with libleasefs. Only reflection needs the
// registration, so the linker redirects it here.

// The constructor of google::protobuf::internal::AddDescriptorsRunner.
void skip_message_registration(void* runner, const void* table) asm(
    "__wrap__ZN6google8protobuf8internal20AddDescriptorsRunnerC1EPKNS1_15DescriptorTableE");

void skip_message_registration(void* /*runner*/, const void* /*table*/) {}
