package disk

import (
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/windows"
)

// private is what modes 0600 and 0700 are elsewhere: a new file or folder inherits no rights, and is only its user's, the system's and the administrators'.
var private = sync.OnceValues(func() (*windows.SecurityAttributes, error) {
	self, err := ownSID()
	if err != nil {
		return nil, err
	}
	rights, err := windows.SecurityDescriptorFromString(fmt.Sprintf("D:P(A;OICI;FA;;;%s)(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)", self))
	return &windows.SecurityAttributes{Length: uint32(unsafe.Sizeof(windows.SecurityAttributes{})), SecurityDescriptor: rights}, err
})

func ownSID() (*windows.SID, error) {
	self, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	return self.User.Sid, nil
}

// allUsers are the groups that any user of the machine is in.
var allUsers = []windows.WELL_KNOWN_SID_TYPE{windows.WinWorldSid, windows.WinAuthenticatedUserSid, windows.WinBuiltinUsersSid, windows.WinInteractiveSid}

// Exposed returns the command that makes a file private, or "" unless any user can reach it.
func Exposed(path string) (remedy string, _ error) {
	security, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if err != nil {
		return "", fmt.Errorf("read who has access to %s: %w", path, err)
	}
	self, err := ownSID()
	if err != nil {
		return "", err
	}
	remedy = fmt.Sprintf(`icacls "%s" /inheritance:r /grant:r *%s:F`, path, self)
	rights, _, _ := security.DACL()
	if rights == nil { // a file with no list is open to all
		return remedy, nil
	}
	const content = windows.FILE_READ_DATA | windows.FILE_WRITE_DATA | windows.GENERIC_READ | windows.GENERIC_WRITE | windows.GENERIC_ALL
	for i := range uint32(rights.AceCount) {
		var entry *windows.ACCESS_ALLOWED_ACE
		if err := windows.GetAce(rights, i, &entry); err != nil {
			return "", fmt.Errorf("read who has access to %s: %w", path, err)
		}
		group := (*windows.SID)(unsafe.Pointer(&entry.SidStart))
		if entry.Header.AceType == windows.ACCESS_ALLOWED_ACE_TYPE && entry.Mask&content != 0 && slices.ContainsFunc(allUsers, group.IsWellKnown) {
			return fmt.Sprintf("%s /remove:g *%s", remedy, group), nil
		}
	}
	return "", nil
}
